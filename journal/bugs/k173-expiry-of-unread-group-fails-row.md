# K173: in an outage, the expiry of an unread group fails the whole row (open)

**Found by** an independent test of the engine's fixes. [K21's fix](k21-expired-row-scored.md) causes it, and had recorded it as a cost. It stays, because the
bug that it replaced scored expired values.

**Cause.** A read returns one expiry time per row, so a root cannot tell which group has expired.

**Not fixed.** The fixes that need only the root can each give a wrong score:

- The catalog's default TTL does not show which groups expire, because any write can set its own `ttl_s`.
- Keeping the row unless a model reads a group that has lately expired elsewhere is a guess, and scores expired values when it is wrong.
- Marking every group as stale is safe, and is today's behavior.

So a read must name the groups that have a TTL. That needs a new version of the store's protocol with a fallback for old nodes, the same in the SQLite and Valkey reads, and a
place in the root's index. The root would then make those groups stale at their expiry, which is the mechanism that caused [K171](k171-loaded-values-change-projection.md). That was not built. The gain is
at most 30 s of scores per outage, for rows whose unread group expires in that time, and the present answer is listed as `FETCH_FAILED`.

**Test.** `RowCacheTest.expiryOfAnUnreadGroupKeepsTheRowInAnOutage` is marked as expected to fail.
