package io.trimfan.store.valkey;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ServerInfoTest {
    @Test
    void clientThatDownloadsASnapshotIsNoReplica() {
        ServerInfo info = ServerInfo.parse("""
                connected_slaves:3
                slave0:ip=10.0.0.1,port=0,state=wait_bgsave,offset=0,lag=0
                slave1:ip=10.0.0.2,port=6379,state=wait_bgsave,offset=0,lag=0
                slave2:ip=10.0.0.3,port=0,state=online,offset=7,lag=0
                """);

        assertThat(info.listReplicas()).containsExactly("10.0.0.2:6379", "10.0.0.3:0");
    }
}
