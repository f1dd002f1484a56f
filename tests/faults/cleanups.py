"""Shows that cleanup really ran beside the faults. A store cleans up only once that pays."""

import http.client
import re

from cluster import Cluster


def cleaned(cluster: Cluster) -> int:
    """The furthest position that any projection which answers has cleaned up to."""
    return max(_cleaned(cluster.address(name)) for name in cluster.projections)


def _cleaned(address: str) -> int:
    connection = http.client.HTTPConnection(address, timeout=2)
    try:
        connection.request("GET", "/metrics")
        page = connection.getresponse().read()
    except (OSError, http.client.HTTPException):
        return 0
    finally:
        connection.close()
    found = re.search(rb"^daybook_store_cleaned_position (\d+)", page, re.MULTILINE)
    return int(found[1]) if found else 0
