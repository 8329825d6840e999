# A partition column was lost with a relative path or a link

Found by an independent test of the clients and connectors. It was a lead from the source: JSON Lines that were loaded from inside a partition
directory, or through a link to one, stored null for a nullable partition column. Only the path as written was searched for partitions.

`PartitionColumns` now also searches the real path. Test: `DirectoryLoadTest.linkToPartitionSuppliesItsColumn`. There is no cost.
