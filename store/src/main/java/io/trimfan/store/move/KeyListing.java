package io.trimfan.store.move;

import io.trimfan.core.change.EntityKey;
import io.trimfan.core.feature.Scope;
import io.trimfan.store.backend.IdPage;
import io.trimfan.store.backend.MoveAccess;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Lists every entity of a store, a page of each scope and shard in turn. A call that fails can be repeated. One thread uses it. */
final class KeyListing {
    private record Cursor(Scope scope, int shard, String position) {}

    private final MoveAccess store;
    private final Deque<Cursor> cursors = new ArrayDeque<>();
    private final Deque<EntityKey> listedKeys = new ArrayDeque<>();

    KeyListing(MoveAccess store) {
        this.store = store;
        for (Scope scope : List.of(Scope.USER, Scope.CANDIDATE)) {
            IntStream.range(0, store.getShardCount())
                    .forEach(shard -> cursors.add(new Cursor(scope, shard, IdPage.FIRST_CURSOR)));
        }
    }

    /** Blocks. Returns {@code maxCount} keys, or fewer at the end. A key may recur. */
    List<EntityKey> readKeys(int maxCount) {
        while (listedKeys.size() < maxCount && !cursors.isEmpty()) {
            Cursor cursor = cursors.element();
            IdPage page = store.listEntityIds(cursor.scope, cursor.shard, cursor.position);
            cursors.remove();
            listedKeys.addAll(EntityKey.listKeys(cursor.scope, page.ids()));
            if (page.nextCursor() != null) {
                cursors.add(new Cursor(cursor.scope, cursor.shard, page.nextCursor()));
            }
        }
        return Stream.generate(listedKeys::remove)
                .limit(Math.min(maxCount, listedKeys.size()))
                .toList();
    }
}
