"""Actions on the block service."""

from ..cluster import Cluster
from ..schema import Field, parse_duration_s
from . import Fault, register_action


@register_action("crash_storage", {"for_s": Field(parse_duration_s, 1.0)})
async def crash_block_service(cluster: Cluster, fault: Fault) -> None:
    shard_indexes = range(cluster.scenario.shard_count)
    await cluster.block_service.kill_shards(shard_indexes)
    fault.end = lambda: cluster.block_service.start_shards(shard_indexes)
