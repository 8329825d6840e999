# K66: the Java client never read the hosts file again

**Found.** An independent test of the clients changed a root's address in the hosts file. 65 s later no call was answered.

**Cause.** Netty's default hosts file resolver is a static object that parses the file once.

**Fix.** Each resolution creates a new one.

**Test.** `DnsResolverTest.everyResolutionReadsTheHostsFile`. It substitutes the reader, since a test cannot change the machine's file, so only the reproduction
script covers the real one.

**Cost.** The file is parsed every 5 s.
