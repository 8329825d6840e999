package io.trimfan.core.testing;

import io.trimfan.core.PortAllocator;

/** Loopback ports for servers that a test binds later. No other test JVM, cluster or outgoing connection takes them. */
public final class TestPorts {
    /** Never closed, so its blocks stay reserved until the JVM exits. */
    private static final PortAllocator ALLOCATOR = new PortAllocator();

    private TestPorts() {}

    public static synchronized int allocatePort() {
        return ALLOCATOR.allocatePort();
    }
}
