# K88: SIGTERM dropped calls after 1 s

**Found by** an independent test of the client API. If a client sent another call during the drain, its connection closed 1 s
later with its calls in progress.

**Cause.** A connection's shutdown used Armeria's default drain duration, at whose end a stopping server closes at once.

**Fix.** The duration is the drain's 10 s. That also applies to a connection that reaches its maximum age, which may happen just before the
signal.

**Test.** `ScoreApiTest.drainAnswersASlowCallOnAConnectionThatSendsMore`.

**Cost.** A client that ignores the first GOAWAY keeps its connection 9 s longer.
