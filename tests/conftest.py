"""Sets the variables that ./run exports, so that pytest also works without it."""

import os
from pathlib import Path

ROOT = Path(__file__).parents[1]

os.environ.setdefault("QFENCE_BIN_DIRECTORY", str(ROOT / "build" / "bin"))
os.environ.setdefault("PYTHONPATH", str(ROOT / "lab"))
