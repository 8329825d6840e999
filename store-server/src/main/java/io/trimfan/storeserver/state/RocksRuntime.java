package io.trimfan.storeserver.state;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import com.google.common.util.concurrent.Uninterruptibles;
import io.trimfan.core.NativeFunctions;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.ratis.util.FileUtils;
import org.rocksdb.Env;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.Priority;
import org.rocksdb.RocksDB;

/** What all of a process's RocksDB databases share: the native library and the compaction threads. */
public final class RocksRuntime {
    static final int COMPACTION_THREAD_COUNT = 2;

    /** A compaction gets a tenth of a core that a fetch or a garbage collection also needs. */
    private static final int COMPACTION_NICENESS = 10;

    private static boolean initialized;

    private RocksRuntime() {}

    public static synchronized void initializeOnce() {
        if (initialized) {
            return;
        }
        // By default RocksDB deletes its extracted library at exit, so every killed process would leave a copy.
        try {
            Path libraryDirectory = Files.createTempDirectory("trimfan-rocksdb");
            try {
                NativeLibraryLoader.getInstance().loadLibrary(libraryDirectory.toString());
            } finally {
                FileUtils.deleteFully(libraryDirectory);
            }
        } catch (IOException | UnsatisfiedLinkError e) {
            throw new TrimfanException(
                    Code.FAILED_PRECONDITION,
                    e,
                    "cannot load RocksDB through java.io.tmpdir=%s, which must have 32 MiB free and allow execution: %s",
                    System.getProperty("java.io.tmpdir"),
                    e);
        }
        RocksDB.loadLibrary();
        Uninterruptibles.joinUninterruptibly(Thread.ofPlatform().start(RocksRuntime::startCompactionThreads));
        initialized = true;
    }

    /** On Linux, niceness belongs to a thread, and the threads that it starts inherit it. */
    private static void startCompactionThreads() {
        try {
            NativeFunctions.linkFunction("nice", FunctionDescriptor.ofVoid(JAVA_INT))
                    .invokeExact(COMPACTION_NICENESS);
        } catch (Throwable e) {
            throw new LinkageError("cannot call nice", e);
        }
        Env.getDefault().setBackgroundThreads(COMPACTION_THREAD_COUNT, Priority.LOW);
    }
}
