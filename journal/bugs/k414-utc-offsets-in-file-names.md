# K414: three forms of UTC offset in file names stored the older row

**Found by** an independent test of the clients and connectors. In the hour that repeats when daylight saving time ends,
`20261101_013000.123456-0400` won over the later `20261101_011500.654321-0500`. So did names with `_GMT-0400` and `-04`.

**Cause.** A negative offset was recognized only with minutes, and directly after the seconds.

**Fix.** A fraction, `GMT` or `UTC` may precede the offset. Any other negative number after a time, such as `-04`, is usually a sequence number, and refusing
all of those would refuse hourly exports in parts. It counts as an offset if the JDK's time zone rules have a change from one name's number to the
other's in the hour that both show.

**Left open** until [K139](k139-partition-order.md) deleted every order by name: offsets without minutes from different zones, such as `-08` and `-05`, read as sequence numbers.

**Test.** New cases of `DirectoryLoadTest.numbersThatShowNoAgeOrderNoFiles` and `laterFileWinsWithNumbersComparedByValue`.

**Cost.** Parts such as `-05` and `-04` of two exports within such an hour need `--last-file-wins` if they disagree on an ID.
