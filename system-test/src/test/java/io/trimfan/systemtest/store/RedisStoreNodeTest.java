package io.trimfan.systemtest.store;

class RedisStoreNodeTest extends StoreNodeContract {
    RedisStoreNodeTest() {
        super("redis-server");
    }
}
