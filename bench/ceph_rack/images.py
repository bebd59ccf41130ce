"""Creates the missing images, and unlocks and unlabels the others. No guest may be running."""

import argparse
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import rados  # type: ignore[import]
import rbd  # type: ignore[import]

from .domain import POOL


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("boot_sector", type=Path)
    parser.add_argument("image_count", type=int)
    options = parser.parse_args()
    content = options.boot_sector.read_bytes()
    # The data of a replaying guest would fit in one object, but a real disk loads every OSD.
    striping = {"stripe_unit": 65536, "stripe_count": 16} if len(content) > 512 else {}
    with (rados.Rados(conffile="", conf={"rbd_blocklist_on_break_lock": "false"}) as client,
          client.open_ioctx(POOL) as pool, ThreadPoolExecutor(32) as executor):
        existing_names = set(rbd.RBD().list(pool))

        def reset_image(name: str) -> None:
            if name not in existing_names:
                rbd.RBD().create(pool, name, 1 << 30, **striping)
                with rbd.Image(pool, name) as image:
                    image.write(content, 0)
            # rbd.Image.break_lock would wait 5 s for the dead owner to acknowledge a notification.
            with rbd.Image(pool, name, read_only=True) as image:
                for owner, cookie, _ in dict(image.list_lockers()).get("lockers", []):
                    pool.execute(f"rbd_header.{image.id()}", "lock", "break_lock",
                                 encode_break_request(owner, cookie))
                with rados.WriteOpCtx() as operation:  # The previous cluster's label.
                    pool.remove_omap_keys(operation, ("qfence_label",))
                    pool.operate_write_op(operation, f"rbd_header.{image.id()}")
                # A replaying guest takes a blank sector 8 for its first start, with no replay.
                pool.write(f"{image.stat()['block_name_prefix']}.{0:016x}", bytes(512), 8 * 512)

        list(executor.map(reset_image, (f"vm{index}" for index in range(options.image_count))))


def encode_break_request(owner: str, cookie: str) -> bytes:
    def prefix_length(content: bytes) -> bytes:
        return len(content).to_bytes(4, "little") + content

    versions, client_type = b"\x01\x01", b"\x08"
    client_id = int(owner.removeprefix("client.")).to_bytes(8, "little")
    return versions + prefix_length(
        prefix_length(b"rbd_lock") + client_type + client_id + prefix_length(cookie.encode()))


if __name__ == "__main__":
    main()
