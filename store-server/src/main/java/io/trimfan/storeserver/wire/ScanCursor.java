package io.trimfan.storeserver.wire;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.store.wire.Reply;
import io.trimfan.storeserver.state.ShardReplica;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The position of one connection in its scan. Thread-safe. */
final class ScanCursor implements AutoCloseable {
    private static final int PAGE_BYTES = 1 << 20;

    @GuardedBy("this")
    private ShardReplica.@Nullable Scan scan;

    @GuardedBy("this")
    private boolean layoutsSent;

    ScanCursor(ShardReplica.Scan scan) {
        this.scan = scan;
    }

    synchronized Reply readPage() {
        if (scan == null) {
            throw new TrimfanException(Code.UNAVAILABLE, "the scan is closed");
        }
        if (layoutsSent) {
            return new Reply.ScanPage(List.of(), scan.readEntities(PAGE_BYTES));
        }
        layoutsSent = true;
        return new Reply.ScanPage(scan.readLayouts(), List.of());
    }

    @Override
    public synchronized void close() {
        if (scan != null) {
            scan.close();
            scan = null;
        }
    }
}
