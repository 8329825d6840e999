package io.trimfan.systemtest.store;

class ValkeySlotMoveTest extends SlotMoveContract {
    ValkeySlotMoveTest() {
        super("valkey-server");
    }
}
