package io.trimfan.systemtest.store;

class ValkeyStoreNodeTest extends StoreNodeContract {
    ValkeyStoreNodeTest() {
        super("valkey-server");
    }
}
