package io.trimfan.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.netty.channel.epoll.Epoll;
import io.trimfan.transport.netty.PayloadFile.Extent;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class PayloadFileTest {
    @Test
    void liveExtentsNeverOverlapAndReleasedOnesMerge() throws IOException {
        SplittableRandom random = new SplittableRandom(1);
        RangeSet<Integer> freeBytes = TreeRangeSet.create(List.of(Range.closedOpen(0, PayloadFile.SIZE)));
        List<Extent> extents = new ArrayList<>();
        try (PayloadFile file = createFile()) {
            for (int step = 0; step < 10_000; step++) {
                Extent extent = file.tryAllocate(random.nextInt(1, 1 << random.nextInt(1, 22)));
                if (extent != null) {
                    assertThat(freeBytes.encloses(getRange(extent))).isTrue();
                    freeBytes.remove(getRange(extent));
                    extents.add(extent);
                } else {
                    Extent released = extents.remove(random.nextInt(extents.size()));
                    freeBytes.add(getRange(released));
                    released.release();
                }
            }
            extents.forEach(Extent::release);

            assertThat(file.tryAllocate(PayloadFile.SIZE + 1)).isNull();
            assertThat(file.tryAllocate(PayloadFile.SIZE)).isNotNull();
        }
    }

    private static Range<Integer> getRange(Extent extent) {
        return Range.closedOpen(extent.getFileOffset(), extent.getFileOffset() + extent.readableBytes());
    }

    private static PayloadFile createFile() {
        assumeTrue(Epoll.isAvailable());
        try {
            return new PayloadFile();
        } catch (IOException e) {
            return abort(e.getMessage());
        }
    }
}
