"""The errors that end the lab with exit status 2."""


class LabError(Exception):
    """Invalid input or a failed start. The message is complete without a traceback."""


class FieldError(LabError):
    """An invalid value. `path` holds the keys and array indexes that lead to it."""

    def __init__(self, message: str, *path: str | int) -> None:
        self.message = message
        self.path = path
        field = "".join(f"[{part}]" if isinstance(part, int) else f".{part}" for part in path)
        super().__init__(f"{field.removeprefix('.')}: {message}" if path else message)

    def prepend_path(self, *path: str | int) -> "FieldError":
        return FieldError(self.message, *path, *self.path)
