"""Renewing the certificate of the port for browsers."""

import contextlib
import socket
import ssl
from pathlib import Path

from cases.rig import CONTROL, Cluster, eventually, expect, run, until
from pytest import mark


def issue(name: str) -> bytes:
    """Makes NAME.pem and NAME.key, and returns the certificate."""
    key = ["-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-keyout", f"{name}.key"]
    run("openssl", "req", "-x509", *key, "-subj", "/CN=tills.example", "-out", f"{name}.pem").must()
    return ssl.PEM_cert_to_DER_cert(Path(f"{name}.pem").read_text())


def shown_at(host: str) -> bytes | None:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    with contextlib.suppress(OSError), context.wrap_socket(socket.create_connection((host, 7402), 10)) as connection:
        return connection.getpeercert(binary_form=True)
    return None


@mark.fixed("field-20")
@mark.needs("namespaces", "openssl", "setpriv")
def test_a_renewed_certificate_is_shown_once_its_key_can_be_read() -> None:
    cluster = Cluster()
    host = cluster.network.host
    old, new = issue("live"), issue("renewed")
    # As the user `seamline`, it reads only what it is allowed to.
    cluster.kill(1)
    cluster.servers[1].command[:0] = ["setpriv", "--bounding-set=-all", "--inh-caps=-all"]
    cluster.start(1, flags=["--web", f"{host}:7402", "--web-certificate", "live.pem", "--web-key", "live.key"])
    until(lambda: shown_at(host) == old)

    # The renewal writes a key that only root may read. Its hook, or the operator, then gives it to the server.
    Path("renewed.key").chmod(0)
    Path("renewed.key").replace("live.key")
    Path("renewed.pem").replace("live.pem")
    if not CONTROL:
        assert shown_at(host) == old
    Path("live.key").chmod(0o600)
    expect(eventually(lambda: shown_at(host) == new, 75, 1), "the server still shows the earlier certificate")
