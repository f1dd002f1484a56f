"""Reads one figure from a node's /metrics."""

import http.client
import re


def metric(address: str, name: str) -> int:
    """0 if the node does not answer, or has no such metric."""
    connection = http.client.HTTPConnection(address, timeout=2)
    try:
        connection.request("GET", "/metrics")
        page = connection.getresponse().read().decode()
    except (OSError, http.client.HTTPException):
        return 0
    finally:
        connection.close()
    found = re.search(rf"^daybook_{name} (\d+)", page, re.MULTILINE)
    return int(found[1]) if found else 0
