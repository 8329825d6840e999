package io.trimfan.registryserver;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.jute.OutputArchive;
import org.apache.zookeeper.server.DataTree;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SyncedSnapshotLogTest {
    /** ZooKeeper renames a snapshot into place only on the path that also calls fsync. */
    @Test
    void snapshotAppearsOnlyWhenComplete(@TempDir Path directory) throws IOException {
        Path snapshot = directory.resolve("version-2/snapshot.0");
        DataTree tree = new DataTree() {
            @Override
            public void serialize(OutputArchive archive, String tag) throws IOException {
                assertThat(snapshot).doesNotExist();
                super.serialize(archive, tag);
            }
        };
        SyncedSnapshotLog log = new SyncedSnapshotLog(directory);

        log.save(tree, new ConcurrentHashMap<>(), /* syncSnap= */ false);
        log.close();

        assertThat(snapshot).isNotEmptyFile();
    }
}
