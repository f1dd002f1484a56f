"""Shows that cleanup really ran beside the faults. A store cleans up only once that pays."""

from cluster import Cluster
from metrics import metric


def cleaned(cluster: Cluster) -> int:
    """The furthest position that any projection which answers has cleaned up to."""
    addresses = map(cluster.address, cluster.projections)
    return max(metric(address, "store_cleaned_position") for address in addresses)
