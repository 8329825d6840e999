package io.trimfan.systemtest.store;

class RedisSlotMoveTest extends SlotMoveContract {
    RedisSlotMoveTest() {
        super("redis-server");
    }
}
