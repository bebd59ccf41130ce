"""Recovers the lease rows that a watchdog had queued for its log when it was killed."""

from pathlib import Path


def restore_pending_leases(pending_log: int, lease_log_path: Path) -> None:
    """Appends the missing rows of the descriptor `pending_log`, and closes it.

    Precondition: the watchdog has exited.
    """
    with open(pending_log, "rb") as file:
        pending_rows = [row for row in file if row.endswith(b"\n")]
    if not pending_rows:
        return
    with lease_log_path.open("a+b") as file:
        file.seek(0)
        content = file.read()
        file.truncate(content.rfind(b"\n") + 1)  # SIGKILL can truncate the last row.
        logged_rows = set(content.splitlines(keepends=True))
        file.writelines(row for row in pending_rows if row not in logged_rows)
