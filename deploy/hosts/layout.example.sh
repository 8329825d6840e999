# shellcheck shell=bash disable=SC2034
# A layout file for start-host: the cluster on which docs/performance.md measures the main workload. A host may have several roles.

# The files of 'trimfan credentials generate', and a file store-password with a random password. A host needs only its roles' files.
secrets=/etc/trimfan

registry_hosts=(registry{0..2})
root_hosts=(root{0..1})

# A shard's primary is followed by its replicas.
store_hosts=(store{0..7})
store_replica_count=1

leaf_hosts=(leaf{0..39})
leaves_per_host=2
partition_count=40

# Further options of 'trimfan root' and 'trimfan leaf'.
root_options=()
leaf_options=()
