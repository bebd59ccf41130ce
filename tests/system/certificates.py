"""Temporary certificates for test servers on 127.0.0.2."""

import subprocess


def create_certificates(directory):
    """Creates `directory` with {ca,server,client}-{cert,key}.pem, and returns it."""
    directory.mkdir()
    for name in ("ca", "server", "client"):
        options = ["-addext", "keyUsage=keyCertSign"] if name == "ca" else [
            "-CA", "ca-cert.pem", "-CAkey", "ca-key.pem", "-addext", "basicConstraints=CA:false",
            "-addext", "subjectAltName=IP:127.0.0.2"]
        subprocess.run(["openssl", "req", "-x509", "-newkey", "ed25519", "-noenc",
                        "-subj", f"/CN={directory.name}-{name}", "-keyout", f"{name}-key.pem",
                        "-out", f"{name}-cert.pem", *options],
                       cwd=directory, check=True, capture_output=True)
    return directory
