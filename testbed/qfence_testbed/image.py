"""The cached Debian 12 root file system, and the package that the hosts install."""

import fcntl
import hashlib
import lzma
import os
import re
import shutil
import tempfile
from pathlib import Path

from .system import SOURCE_DIRECTORY, log_progress, run_command

CACHE_DIRECTORY = Path(os.environ.get("XDG_CACHE_HOME", Path.home() / ".cache"), "qfence-testbed")
_RECIPE_DIRECTORY = SOURCE_DIRECTORY / "image"


def build_package(build_directory: Path, output_directory: Path) -> Path:
    run_command("cpack", "--config", build_directory / "CPackConfig.cmake", "-B", output_directory,
                "-D", "CPACK_DEBIAN_COMPRESSION_TYPE=zstd")
    shutil.rmtree(output_directory / "_CPack_Packages")
    (package_path,) = output_directory.glob("qfence_*.deb")
    return package_path


def get_image(package_paths: list[Path]) -> Path:
    """Returns the directory of an image that has the dependencies of `package_paths`.

    The machines have no route to a mirror, so they cannot install dependencies themselves.
    """
    names = set((_RECIPE_DIRECTORY / "packages.txt").read_text().split())
    for path in package_paths:
        dependencies = run_command("dpkg-deb", "--field", path, "Depends")
        names.update(re.findall(r"(?:^|, )([a-z0-9.+-]+)", dependencies))
    recipe_hash = hashlib.sha256((_RECIPE_DIRECTORY / "customize.sh").read_bytes()).hexdigest()[:12]
    CACHE_DIRECTORY.mkdir(parents=True, exist_ok=True)
    if directory := _find_image(recipe_hash, names):
        return directory
    with (CACHE_DIRECTORY / "lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        return _find_image(recipe_hash, names) or _build_image(recipe_hash, names)


def _find_image(recipe_hash: str, names: set[str]) -> Path | None:
    return next((path.parent for path in CACHE_DIRECTORY.glob(f"{recipe_hash}-*/packages.txt")
                 if names <= set(path.read_text().split())), None)


def _build_image(recipe_hash: str, names: set[str]) -> Path:
    log_progress(f"building the image in {CACHE_DIRECTORY}; this takes a few minutes")
    with tempfile.TemporaryDirectory(dir=CACHE_DIRECTORY, prefix="incomplete-") as temporary_name:
        root, directory = Path(temporary_name, "root"), Path(temporary_name, "image")
        directory.mkdir()
        run_command("mmdebstrap", "--mode=root", "--variant=minbase", "--dpkgopt=force-unsafe-io",
                    f"--include={','.join(sorted(names))}",
                    f'--customize-hook=chroot "$1" sh <"{_RECIPE_DIRECTORY}/customize.sh"',
                    "bookworm", root, timeout_s=1500)
        run_command("ssh-keygen", "-q", "-t", "ed25519", "-N", "", "-f", directory / "key")
        run_command("install", "-D", directory / "key.pub", root / "root/.ssh/authorized_keys")
        shutil.copy(next(root.glob("boot/initrd.img-*")), directory / "initrd.img")
        # An uncompressed kernel boots through PVH, which saves the emulated decompression.
        kernel = next(root.glob("boot/vmlinuz-*")).read_bytes()
        (directory / "vmlinux").write_bytes(
            lzma.LZMADecompressor().decompress(kernel[kernel.index(b"\xfd7zXZ\0"):]))
        installed = run_command("dpkg-query", f"--root={root}", "-Wf", "${Package} ${Provides}\n")
        (directory / "packages.txt").write_text(installed.replace(",", ""))
        run_command("mke2fs", "-q", "-t", "ext4", "-d", root, directory / "root.raw", "4G")
        return directory.rename(
            CACHE_DIRECTORY / temporary_name.replace(f"{CACHE_DIRECTORY}/incomplete", recipe_hash))
