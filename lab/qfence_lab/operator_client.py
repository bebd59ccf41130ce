"""Sends the operator's requests and records each one for requests.jsonl."""

import time
from pathlib import Path

from .http_client import Exchange, HttpClient
from .json_lines import append_row
from .schema import Table

OPERATIONS = ("enable", "disable", "relocate", "migrate")


async def send_recorded(client: HttpClient, address: str, exchange: Exchange, log_path: Path,
                        fields: Table) -> Table:
    """Appends `fields` with the times and the outcome to `log_path`, also if it is cancelled."""
    invoke_ns = time.monotonic_ns()
    try:
        await client.send_request(address, exchange)
    finally:
        row = {"invoke_ns": invoke_ns, "complete_ns": time.monotonic_ns(), **fields,
               "dispatch_ns": exchange.dispatch_ns, **exchange.get_outcome()}
        append_row(log_path, row)
    return row


async def send_vm_request(client: HttpClient, address: str, log_path: Path, fields: Table) -> Table:
    """`fields` has via, op, vm and to."""
    body = {"to": fields["to"]} if fields["to"] else None
    exchange = Exchange("POST", f"/v1/vms/{fields['vm']}/{fields['op']}", body)
    return await send_recorded(client, address, exchange, log_path, fields)
