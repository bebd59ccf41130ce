"""The slots of the block service and of Ceph, through a host's writer and the leader's requests."""

import itertools
import re
import selectors
import signal
import socket
import struct
import threading
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest

import block_service as nbd
from block_service import BlockService, receive_exactly, split_address
from ceph_cluster import POOL, start_ceph_cluster
from certificates import create_certificates
from previous_release import use_previous_release
from qfence_lab.live import wait_until
from storage_programs import SlotWriter, decode_reply, encode_request, start_with_socket

OPTION_SLOTS = 0x71660003
PROBE, MARK = 1, 3
MISSING = "error the slot is missing"


def send_slot_option(client, operations, cluster_id="c1", shard_index=0):
    client.send_option(OPTION_SLOTS, b"".join([
        struct.pack(">II", shard_index, len(cluster_id)), cluster_id.encode(),
        *(struct.pack(">BQQQ", *operation) for operation in operations)]))


def receive_slot_values(client):
    *_, reply, length = struct.unpack(">QIII", receive_exactly(client.connection, 20))
    assert reply == OPTION_SLOTS
    return [MISSING if winner == 0xff else f"ok {generation} {('none', 'alive', 'marked')[winner]}"
            for winner, generation
            in struct.iter_unpack(">BQ", receive_exactly(client.connection, length))]


class BlockStore:
    def __init__(self, stack, directory, *options):
        self.stack, self.service = stack, BlockService(stack, directory, *options)

    def start_writer(self, *options, address=None, **names):
        return SlotWriter(self.stack, "qfence-slots", f"--server={address or self.service.address}",
                          *options, **names)

    def run_leader_request(self, operations, **names):
        send_slot_option(client := self.service.connect_client(), operations, **names)
        return receive_slot_values(client)

    def count_slots(self):
        return (self.service.directory / "slots").read_text().count(" c1/")


def format_spec(ceph):
    return (f'datastore: 1 spec {{type: RBD pool: "{POOL}" user: "qfence" '
            f'keyring: "{ceph.keyring_path}" monitors: "{ceph.monitor_address}"}}')


class CephStore:
    def __init__(self, stack, ceph):
        self.stack, self.ceph, self.cluster_id = stack, ceph, uuid.uuid4().hex
        _, self._helper = start_with_socket(stack, "qfence-rbd")

    def start_writer(self, *, pool=POOL, **names):
        return SlotWriter(self.stack, "qfence-rbd", f"--pool={pool}", "--user=qfence",
                          f"--keyring={self.ceph.keyring_path}",
                          f"--monitor={self.ceph.monitor_address}",
                          **{"cluster_id": self.cluster_id} | names)

    def send_leader_request(self, operations, request_id=1):
        slots = " ".join(f"slots {{should_mark: {kind == MARK} host: {host} incarnation: "
                         f"{incarnation} generation: {generation}}}"
                         for kind, host, incarnation, generation in operations)
        self._helper.send(encode_request(
            f'id: {request_id} cluster_id: "{self.cluster_id}" {format_spec(self.ceph)} '
            f"slots {{{slots}}}"))

    def probe_datastore(self):
        self._helper.send(encode_request(f'id: 1 cluster_id: "{self.cluster_id}" '
                                         f"{format_spec(self.ceph)} probe {{is_read_only: true}}"))
        return self.receive_reply()

    def receive_reply(self):
        return decode_reply(self._helper.recv(1 << 20))

    def run_leader_request(self, operations):
        self.send_leader_request(operations)
        contents = re.findall(r'slots {(?: generation: (\d+) winner: (\w+))?(?: error: "(.*?)")? }',
                              self.receive_reply())
        return [f"error {error}" if error else f"ok {generation or 0} {winner.lower() or 'none'}"
                for generation, winner, error in contents]

    def count_slots(self):
        return len(self.ceph.list_objects(f"qfence_slot.{self.cluster_id}."))


@pytest.fixture
def stack():
    with ExitStack() as exit_stack:
        yield exit_stack


@pytest.fixture(scope="module")
def ceph():
    with start_ceph_cluster() as cluster:
        yield cluster


@pytest.fixture
def shard(stack, tmp_path):
    return BlockStore(stack, tmp_path)


@pytest.fixture
def pool(stack, ceph):
    return CephStore(stack, ceph)


uses_ceph = pytest.mark.xdist_group("ceph-slots")


@pytest.fixture(params=["shard", pytest.param("pool", marks=uses_ceph)])
def store(request):
    return request.getfixturevalue(request.param)


def create_slot(store, *options, **names):
    writer = store.start_writer(*options, **names)
    assert writer.run_request("create") == "ok 0 none"
    return writer


def test_first_write_of_a_generation_decides(store):
    writer = create_slot(store)
    assert store.run_leader_request([(PROBE, 1, 5, 9)]) == ["ok 0 none"]
    assert writer.run_request("win", 9) == "ok 9 alive"
    assert store.run_leader_request([(MARK, 1, 5, 9), (MARK, 1, 5, 8)]) == ["ok 9 alive"] * 2
    assert writer.run_request("win", 9) == "ok 9 alive"
    # As text, "10" is less than "9".
    assert store.run_leader_request([(MARK, 1, 5, 10)]) == ["ok 10 marked"]
    for request in [("win", 10), ("win", 9), ("probe",), ("create",)]:
        assert writer.run_request(*request) == "ok 10 marked"
    assert writer.run_request("win", 2**64 - 1) == f"ok {2**64 - 1} alive"


def test_concurrent_wins_and_marks_see_the_same_winners(store):
    writers = [create_slot(store, host=host) for host in range(4)]
    with ThreadPoolExecutor() as executor:
        for generation in range(1, 21):
            marks = executor.submit(store.run_leader_request,
                                    [(MARK, host, 5, generation) for host in range(4)])
            assert [writer.run_request("win", generation) for writer in writers] == marks.result()


def test_missing_slot_fails_both_sides_and_stays_missing(store):
    create_slot(store, host=2)
    create_slot(store, cluster_id="another")
    writer = store.start_writer()
    assert [writer.run_request("probe"), writer.run_request("win", 1)] == [MISSING] * 2
    assert store.run_leader_request([(MARK, 1, 5, 1), (PROBE, 1, 5, 1), (MARK, 2, 5, 1)]) == [
        MISSING, MISSING, "ok 1 marked"]
    assert store.count_slots() == 1


def test_later_incarnation_replaces_the_slot_for_good(store):
    old_writer = create_slot(store, incarnation=9)
    assert store.run_leader_request([(MARK, 1, 9, 3), (MARK, 1, 10, 1)]) == ["ok 3 marked", MISSING]
    writer = create_slot(store, incarnation=10)
    for request in [("create",), ("probe",), ("win", 3), ("win", 4)]:
        assert old_writer.run_request(*request) == MISSING
    assert store.run_leader_request([(MARK, 1, 9, 5)]) == [MISSING]
    assert writer.run_request("win", 1) == "ok 1 alive"
    assert store.count_slots() == 1


def test_writer_rejects_bad_requests_and_exits_with_its_socket(store):
    writer = create_slot(store)
    for request in [("win",), ("win", 0), ("win", "x"), ("mark", 1), ("probe", 1)]:
        assert writer.run_request(*request).startswith("error expected `create ID`")
    assert writer.run_request("probe") == "ok 0 none"
    writer.socket.close()
    assert writer.process.wait(nbd.TIMEOUT_S) == 0


@uses_ceph
def test_ceph_writer_names_a_missing_pool(pool):
    assert pool.start_writer(pool="absent").run_request("create") == (
        "error pool absent: cannot open pool absent: No such file or directory")


@uses_ceph
def test_ceph_win_outlasts_the_timeouts_of_its_clients(pool):
    writer = create_slot(pool)
    sockets = Path(f"/proc/{writer.process.pid}/fd")

    def list_sockets():
        with suppress(FileNotFoundError):
            return {target for path in sockets.iterdir()
                    if path.name not in "012" and "socket" in (target := str(path.readlink()))}
    first_sockets = list_sockets()
    pool.ceph.osds[0].send_signal(signal.SIGSTOP)
    try:
        win = writer.send_request("win", 1)
        wait_until(lambda: (current := list_sockets()) and not current & first_sockets)
    finally:
        pool.ceph.osds[0].send_signal(signal.SIGCONT)
    assert writer.wait_for_answer(win) == "ok 1 alive"


@uses_ceph
def test_leaders_first_ceph_request_needs_no_monitor(pool):
    create_slot(pool)
    assert "error" not in pool.probe_datastore()
    pool.ceph.monitor.send_signal(signal.SIGSTOP)
    try:
        assert pool.run_leader_request([(MARK, 1, 5, 1)]) == ["ok 1 marked"]
    finally:
        pool.ceph.monitor.send_signal(signal.SIGCONT)


@uses_ceph
def test_ceph_answers_for_other_slots_while_one_placement_group_hangs(stack):
    ceph = stack.enter_context(start_ceph_cluster(osd_count=2))
    store = CephStore(stack, ceph)
    hosts_by_osd, hosts = {}, itertools.count(1)
    while len(hosts_by_osd) < 2:
        host = next(hosts)
        hosts_by_osd[ceph.find_primary_osd(f"qfence_slot.{store.cluster_id}.{host}")] = host
    (stalled_osd, stalled_host), (_, healthy_host) = hosts_by_osd.items()
    for host in (stalled_host, healthy_host):
        create_slot(store, host=host)
    stalled_osd.send_signal(signal.SIGSTOP)
    store.send_leader_request([(PROBE, stalled_host, 5, 1)], request_id=2)
    # The helper replaces its clients several times, until the stalled request times out.
    answer_count = 0
    while True:
        store.send_leader_request([(PROBE, healthy_host, 5, 1)])
        if (reply := store.receive_reply()) != "id: 1 slots { }":
            break
        answer_count += 1
    assert reply.startswith('id: 2 error: "pool vms: no answer') and answer_count > 1


@uses_ceph
def test_concurrent_fences_fail_separately(stack, ceph):
    ceph.run_command("ceph", "osd", "blocklist", "add", "127.9.0.2:0/1", 60)
    _, helper = start_with_socket(stack, "qfence-rbd")
    addresses = ["127.9.0.1:0/1", "127.9.0.2:0/1", "invalid", "127.9.0.1:0/1", "127.9.0.3:0/1"]
    requests = [encode_request(f'id: {index} {format_spec(ceph)} fence {{images {{clients: '
                               f'["{address}", "127.9.1.{index}:0/1"]}}}}')
                for index, address in enumerate(addresses, 1)]
    for request in requests:
        helper.send(request)
    replies = sorted(decode_reply(helper.recv(4096)) for _ in requests)
    assert [replies[0], *replies[3:]] == ["id: 1", "id: 4", "id: 5"]
    assert "127.9.0.2:0/1 expires early" in replies[1]
    assert "cannot run `osd blocklist`" in replies[2]
    assert {"127.9.0.1:0/1", "127.9.0.3:0/1", "127.9.1.5:0/1"} <= set(ceph.get_blocklist())


def test_shard_of_the_previous_release_refuses_slots(stack, tmp_path):
    with use_previous_release():
        shard = BlockStore(stack, tmp_path)
    assert shard.start_writer().run_request("create") == (
        f"error shard 0 at {shard.service.address}: it has no slots; upgrade its qfence-blockd")


def test_slots_survive_a_kill_and_a_win_waits_for_the_restart(shard):
    writers = [create_slot(shard, host=host) for host in (1, 2, 3)]
    assert writers[0].run_request("win", 4) == "ok 4 alive"
    assert shard.run_leader_request([(MARK, 2, 5, 4)]) == ["ok 4 marked"]
    shard.service.kill_process()
    assert "Connection refused" in writers[0].run_request("probe")
    wins = [writer.send_request("win", 4) for writer in writers[1:]]
    shard.service.start_process()
    assert list(map(SlotWriter.wait_for_answer, writers[1:], wins)) == ["ok 4 marked", "ok 4 alive"]
    assert shard.run_leader_request([(MARK, 1, 5, 4)]) == ["ok 4 alive"]


def test_probes_of_many_hosts_share_their_writes(shard):
    def count_written_bytes():
        counters = Path(f"/proc/{shard.service.process.pid}/io").read_text()
        return int(re.search(r"wchar: (\d+)", counters)[1])
    operations = [(0, host, 5, 0) for host in range(2000)]
    assert shard.run_leader_request(operations) == ["ok 0 none"] * 2000
    clients = [shard.service.connect_client() for _ in range(200)]
    previous_count = count_written_bytes()
    for host, client in enumerate(clients):
        send_slot_option(client, [(PROBE, host, 5, 0)])
    assert all(receive_slot_values(client) == ["ok 0 none"] for client in clients)
    assert 512 <= count_written_bytes() - previous_count < 50 * 512


def test_malformed_option_changes_nothing(shard):
    create_slot(shard)
    client = shard.service.connect_client()
    header, mark = struct.pack(">II", 0, 2) + b"c1", struct.pack(">BQQQ", MARK, 1, 5, 1)
    for data in (b"", header[:-1], header + mark[:-1], header + mark + b"\4" + mark[1:],
                 header[:-1] + b"/" + mark):
        assert client.negotiate_option(OPTION_SLOTS, data) == nbd.REPLY_INVALID
    assert shard.run_leader_request([(PROBE, 1, 5, 0)]) == ["ok 0 none"]


@pytest.mark.parametrize("is_running", [False, True])
def test_damaged_slot_file_refuses_slots_and_keeps_the_disks(shard, is_running):
    writer = create_slot(shard)
    path = shard.service.directory / "slots"
    if is_running:
        path.unlink()
    else:
        shard.service.kill_process()
        path.write_bytes(path.read_bytes().replace(b"c1/0/1/5/0/0", b"c1/0/1/5/0/1"))
        shard.service.start_process()
    for request in [("win", 1), ("probe",), ("create",)]:
        assert re.fullmatch(f"error shard 0 .*{path}.*restart the service",
                            writer.run_request(*request))
    assert shard.service.open_export("db/epoch=1/host=a").write_data(b"data") == 0


def test_audit_mode_has_slots_only_with_its_switch(stack, tmp_path):
    refusing = BlockStore(stack, tmp_path / "a", "--mode", "audit")
    assert "--mode audit rejects no stale writer" in refusing.start_writer().run_request("create")
    create_slot(BlockStore(stack, tmp_path / "b", "--mode", "audit", "--slots-in-audit-mode"))


def test_one_shard_confirms_a_win_and_all_confirm_a_probe(stack, tmp_path):
    shards = [BlockStore(stack, tmp_path / name) for name in "ab"]
    writer = create_slot(shards[0], f"--server={shards[1].service.address}")
    assert shards[1].run_leader_request([(MARK, 1, 5, 1)], shard_index=0) == [MISSING]
    assert shards[1].run_leader_request([(MARK, 1, 5, 1)], shard_index=1) == ["ok 1 marked"]
    assert writer.run_request("probe") == "ok 1 marked"
    assert writer.run_request("win", 1) == "ok 1 alive"
    assert writer.run_request("probe") == "ok 1 marked"
    shards[0].service.kill_process()
    assert writer.run_request("win", 2) == "ok 2 alive"
    assert writer.run_request("probe").startswith(f"error shard 0 at {shards[0].service.address}")


def test_tls_and_the_allow_list_apply_to_slots(stack, tmp_path):
    own, foreign = create_certificates(tmp_path / "own"), create_certificates(tmp_path / "foreign")
    secure = BlockStore(stack, tmp_path / "a", "--tls-directory", own)
    assert "set storage_tls_directory" in secure.start_writer().run_request("create")

    def create_with(store, directory, **options):
        return store.start_writer(f"--tls-directory={directory}", **options).run_request("create")
    assert "TLS session ended" in create_with(secure, foreign)
    assert "cannot load" in create_with(secure, tmp_path / "absent")
    proxy = stack.enter_context(StallingProxy(secure.service.address))
    assert "IP address mismatch" in create_with(secure, own, address=proxy.address)
    (foreign / "ca-cert.pem").write_text((own / "ca-cert.pem").read_text())
    assert create_with(secure, foreign).startswith("error")
    assert secure.count_slots() == 0
    assert create_slot(secure, f"--tls-directory={own}").run_request("win", 1) == "ok 1 alive"

    restricted = BlockStore(stack, tmp_path / "b", "--allow", "127.0.5.0/24")
    assert restricted.start_writer().run_request("create").startswith("error")
    assert restricted.count_slots() == 0
    assert "it refuses TLS" in create_with(BlockStore(stack, tmp_path / "c"), own)


class StallingProxy:
    """A connection that exists during a stall never delivers again, as after a long back-off."""

    def __init__(self, target):
        self._target, self._listener = target, socket.create_server(("127.0.0.3", 0))
        self.address = "{}:{}".format(*self._listener.getsockname())
        self.is_stalled, self.stalled_count = False, 0
        self._sockets, self._is_closed = [self._listener], False
        self._thread = threading.Thread(target=self._forward_data)

    def __enter__(self):
        self._thread.start()
        return self

    def __exit__(self, *_):
        self._is_closed = True
        self._thread.join()
        for endpoint in self._sockets:
            endpoint.close()

    def _forward_data(self):
        with selectors.DefaultSelector() as selector:
            selector.register(self._listener, selectors.EVENT_READ)
            while not self._is_closed:
                for key, _ in selector.select(0.05):
                    if key.fileobj is self._listener:
                        self._accept_client(selector)
                        continue
                    with suppress(OSError):
                        if (data := key.fileobj.recv(1 << 16)) and not self.is_stalled:
                            key.data.sendall(data)
                            continue
                    selector.unregister(key.fileobj)

    def _accept_client(self, selector):
        self._sockets.append(client := self._listener.accept()[0])
        if self.is_stalled:
            self.stalled_count += 1
            return
        self._sockets.append(server := socket.create_connection(split_address(self._target)))
        selector.register(client, selectors.EVENT_READ, server)
        selector.register(server, selectors.EVENT_READ, client)


def test_pending_requests_move_to_a_new_connection_after_a_stall(stack, shard):
    proxy = stack.enter_context(StallingProxy(shard.service.address))
    writer = create_slot(shard, address=proxy.address)
    proxy.is_stalled = True
    probe, win = writer.send_request("probe"), writer.send_request("win", 1)
    wait_until(lambda: proxy.stalled_count > 10)  # More than the writer keeps open.
    proxy.is_stalled = False
    # The win went first.
    assert [writer.wait_for_answer(win), writer.wait_for_answer(probe)] == ["ok 1 alive"] * 2
