package io.trimfan.store.valkey;

import java.io.IOException;
import java.nio.file.Path;

/** A durable standalone server, for tests of other modules that need only its URI. */
public final class ExternalValkey implements AutoCloseable {
    private final ValkeyServer server;

    public ExternalValkey(Path directory) throws IOException {
        server = new ValkeyServer(directory);
    }

    public String getUri() {
        return server.getUri();
    }

    @Override
    public void close() {
        server.close();
    }
}
