package io.trimfan.store.valkey;

import java.io.IOException;
import java.nio.file.Path;

/** A durable standalone server, for tests of other modules. */
public final class ExternalValkey implements AutoCloseable {
    private final ValkeyServer server;

    public ExternalValkey(Path directory) throws IOException {
        server = new ValkeyServer(directory);
    }

    public String getUri() {
        return server.getUri();
    }

    /** Returns a copy of the server's disk. */
    public Path copyData() throws IOException {
        return server.copyData();
    }

    public void restartWithData(Path backup) throws IOException {
        server.restartWithData(backup);
    }

    /** Makes the server reject writes that need memory, until it restarts. */
    public void exhaustMemory() throws IOException {
        server.runOkCommand("CONFIG SET maxmemory 1");
    }

    /** Whether a process has found that the server lacks writes. */
    public boolean hasNoteOfLoss() throws IOException {
        return server.runCommand("EXISTS trimfan:missing:v1").equals(":1");
    }

    public void flushAll() throws IOException {
        server.runOkCommand("FLUSHALL");
    }

    @Override
    public void close() {
        server.close();
    }
}
