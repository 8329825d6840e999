# A plain client can time out at a TLS store node without naming TLS

**Failure.** `IdentityTest.clientsNeedTlsAndTheTokenOfEachOperation` failed once in CI. The client without TLS reported "no answer for 5006 ms",
where the node usually closes the connection and the client names TLS.

**Probable cause.** A frame starts with a checksum, which depends on the random token. Some checksums look like the header of a TLS record, so
the node waits for the rest of it. This was inferred from the frame format, and not reproduced.

**Fix.** A timeout during the handshake gives the same advice as a connection that closes during it.

**Test.** `NodeConnectionTest.handshakeWithoutAnswerNamesTls`.
