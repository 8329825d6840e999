package io.trimfan.launcher.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class StoreConfigurationTest {
    private static StoreNodeOptions createOptions(int id, int memberCount, int replicaCount, String host) {
        List<StoreMember> members = IntStream.range(0, memberCount)
                .mapToObj(index -> StoreMember.parse(host + ":" + (7000 + 10 * index)))
                .toList();
        return new StoreNodeOptions(
                id, members, replicaCount, Path.of("data"), host, null, null, Path.of("server"), List.of(), false);
    }

    private static String deriveText(int id, String ownText, String... peerTexts) {
        return ClusterStateFile.deriveText(createOptions(id, 6, 1, "127.0.0.1"), ownText, List.of(peerTexts))
                .orElseThrow();
    }

    private static String findOwnLine(String text) {
        assertThat(text).containsOnlyOnce("myself");
        return text.lines().filter(line -> line.contains("myself")).findFirst().orElseThrow();
    }

    private static String getNodeId(int id) {
        return findOwnLine(deriveText(id, "")).substring(0, 40);
    }

    /** Returns member 3's file after member 2 has replaced member 1. */
    private static String createTextAfterFailover() {
        return deriveText(3, "")
                .replace("master,nofailover - 0 0 1 disconnected 0-5460", "master,fail,nofailover - 0 0 1 disconnected")
                .replace(
                        "slave,nofailover " + getNodeId(1) + " 0 0 1 disconnected",
                        "master,nofailover - 0 0 4 disconnected 0-5460");
    }

    @Test
    void firstStartGivesEveryMemberTheSameCluster() {
        assertThat(deriveText(1, "").replace("myself,", ""))
                .isEqualTo(deriveText(6, "").replace("myself,", ""));
        assertThat(findOwnLine(deriveText(5, "")))
                .contains("127.0.0.1:7040@7041 myself,master")
                .endsWith(" 10922-16383");
        assertThat(findOwnLine(deriveText(6, ""))).contains("myself,slave,nofailover " + getNodeId(5));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oldOrMissingFileGivesWayToTheRolesAfterAFailover(boolean missing) {
        assertThat(findOwnLine(deriveText(1, missing ? "" : deriveText(1, ""), "", createTextAfterFailover())))
                .contains(" myself,slave,nofailover " + getNodeId(2));
        assertThat(findOwnLine(deriveText(2, missing ? "" : deriveText(2, ""), createTextAfterFailover())))
                .contains(" myself,master,")
                .endsWith(" 0-5460");
    }

    @Test
    void nodeKeepsOnlyItsOwnMigrations() {
        String ownText = deriveText(5, "").replace("10922-16383", "10922-16383 [16383->-target]");
        String peerText = createTextAfterFailover().replace("5461-10921", "5461-10921 [16383-<-source]");

        assertThat(deriveText(5, ownText, peerText))
                .contains("16383 [16383->-target]")
                .doesNotContain("source");
    }

    @Test
    void addressesFollowTheMembersAndNewMembersOwnNoSlots() {
        String text = ClusterStateFile.deriveText(createOptions(7, 8, 1, "127.0.0.2"), "", List.of(deriveText(1, "")))
                .orElseThrow();

        assertThat(text).doesNotContain("127.0.0.1").hasLineCount(9);
        assertThat(findOwnLine(text)).endsWith("master,nofailover - 0 0 0 disconnected");
    }

    @Test
    void passwordCannotAddConfiguration() {
        assertThat(ServerConfiguration.createText(createOptions(1, 1, 0, "127.0.0.1"), "x\"\nappendonly no"))
                .doesNotContain("appendonly no");
    }

    @ParameterizedTest
    @CsvSource({"7, 6, 1, expected 1 to 6", "1, 5, 1, do not divide", "1, 4, 1, at least 3 shards"})
    void refusesLayoutThatCannotWork(int id, int memberCount, int replicaCount, String expectedText) {
        assertThatThrownBy(() -> createOptions(id, memberCount, replicaCount, "127.0.0.1"))
                .hasMessageContaining(expectedText);
    }

    @ParameterizedTest
    @ValueSource(strings = {"host", "host:0", "host:65535", "host:1:2", "a b:1", ":1"})
    void refusesMalformedMember(String text) {
        assertThatThrownBy(() -> StoreMember.parse(text)).hasMessageContaining("expected HOST:PORT");
    }
}
