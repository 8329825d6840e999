package io.trimfan.root.warmup;

import static java.util.Objects.requireNonNull;

import io.trimfan.core.reuse.RowQuery;
import io.trimfan.transport.Link;
import io.trimfan.transport.LinkListener;
import io.trimfan.transport.Message;
import io.trimfan.transport.Message.Announcement;
import io.trimfan.transport.Message.CacheQuery;
import io.trimfan.transport.Message.Hello;
import io.trimfan.transport.Message.MissingRows;
import io.trimfan.transport.Message.ScoreReply;
import io.trimfan.transport.Message.ScoreRequest;
import io.trimfan.transport.Message.Welcome;
import java.util.BitSet;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The far end of a warm-up connection: announces a signature and answers every frame with zeros. */
final class WarmUpLeaf implements LinkListener {
    private final Map<String, Announcement> announcementByPartition;
    private @Nullable Link link;
    /** Half of the leaves report every row missing, so that the root falls back to plain frames. */
    private boolean cachesRows;

    WarmUpLeaf(Map<String, Announcement> announcementByPartition) {
        this.announcementByPartition = announcementByPartition;
    }

    @Override
    public void onOpen(Link openedLink) {
        link = openedLink;
    }

    @Override
    public void onMessage(Message message, int frameLength) {
        Link root = requireNonNull(link);
        switch (message) {
            case Hello hello -> {
                cachesRows = hello.leaf().partition().hashCode() % 2 == 0;
                root.send(new Welcome(hello.maxProtocolVersion(), hello.leaf()));
                root.send(
                        requireNonNull(announcementByPartition.get(hello.leaf().partition())));
            }
            case ScoreRequest request ->
                root.send(new ScoreReply(
                        request.requestId(),
                        RootWarmUp.NAME,
                        RootWarmUp.NAME,
                        request.signatureId(),
                        new float[request.rowCount()]));
            case CacheQuery query -> root.send(new MissingRows(query.requestId(), selectMissingRows(query)));
            default -> root.send(message);
        }
    }

    @Override
    public void onClose(@Nullable Throwable cause) {}

    private BitSet selectMissingRows(CacheQuery query) {
        BitSet rows = BitSet.valueOf(new long[] {query.requestId() & 0x5555_5555L});
        if (!cachesRows) {
            rows.set(0, query.keyHashes().getSize() / RowQuery.HASH_SIZE);
        }
        return rows;
    }
}
