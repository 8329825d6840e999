package io.trimfan.launcher.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.google.common.base.Splitter;
import com.google.common.hash.Hashing;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A server's nodes.conf. A server announces the role that this file gives it, and an old file can leave a shard with
 * two replicas and no primary. So each start derives it from the most recent file of a majority. The first start
 * derives it from the members alone, which forms the cluster.
 */
final class ClusterStateFile {
    static final String NAME = "nodes.conf";

    private static final int SLOT_COUNT = 16_384;
    private static final int NODE_ID_LENGTH = 40;

    // A line is ID IP:PORT@BUS_PORT[,HOSTNAME...] FLAGS PRIMARY_ID PING_TIME PONG_TIME CONFIG_EPOCH LINK_STATE SLOT...
    private static final int ADDRESS = 1;
    private static final int FLAGS = 2;
    private static final int PRIMARY_ID = 3;
    private static final int CONFIG_EPOCH = 6;
    private static final int FIRST_SLOT = 8;

    private final Map<String, List<String>> linesById = new LinkedHashMap<>();
    private String variablesLine = "";

    private ClusterStateFile(String text) {
        for (String line : text.lines().toList()) {
            List<String> words = Splitter.on(' ').omitEmptyStrings().splitToList(line);
            if (line.startsWith("vars ")) {
                variablesLine = line;
            } else if (words.size() >= FIRST_SLOT && !words.get(FLAGS).contains("handshake")) {
                linesById.put(words.getFirst(), new ArrayList<>(words));
            }
        }
    }

    /** Returns the file with which this node starts, or nothing until the names of all new members resolve. */
    static Optional<String> deriveText(StoreNodeOptions options, String ownText, List<String> peerTexts) {
        ClusterStateFile ownFile = new ClusterStateFile(ownText);
        // The first of several maxima wins.
        ClusterStateFile file = Stream.concat(
                        Stream.of(ownFile), peerTexts.stream().map(ClusterStateFile::new))
                .max(Comparator.comparingLong(ClusterStateFile::getMaxEpoch))
                .orElseThrow();
        String ownId = ownFile.findOwnId().orElseGet(() -> deriveNodeId(options.id() - 1));
        if (!file.addMembers(options, ownId)) {
            return Optional.empty();
        }
        file.assignToNode(ownId, ownFile);
        file.rejoinShard(options, ownId);
        return Optional.of(file.linesById.values().stream()
                        .map(words -> String.join(" ", words) + "\n")
                        .collect(joining())
                + file.variablesLine + "\n");
    }

    /** A node keeps its identity when it loses its disk. */
    private static String deriveNodeId(int memberIndex) {
        return Hashing.sha256()
                .hashString("trimfan-store-" + (memberIndex + 1), UTF_8)
                .toString()
                .substring(0, NODE_ID_LENGTH);
    }

    private Optional<String> findOwnId() {
        return linesById.values().stream()
                .filter(words -> words.get(FLAGS).contains("myself"))
                .map(List::getFirst)
                .findFirst();
    }

    private long getMaxEpoch() {
        return linesById.values().stream()
                .mapToLong(words -> Long.parseLong(words.get(CONFIG_EPOCH)))
                .max()
                .orElse(-1);
    }

    /** Adds the members that are missing, and updates the addresses of the others. */
    private boolean addMembers(StoreNodeOptions options, String ownId) {
        if (!ownId.equals(deriveNodeId(options.id() - 1))) {
            // The cluster was formed by hand, with random IDs.
            return linesById.containsKey(ownId);
        }
        int shardSize = options.replicaCount() + 1;
        int shardCount = options.members().size() / shardSize;
        boolean isNew = linesById.isEmpty();
        if (isNew) {
            variablesLine = "vars currentEpoch %d lastVoteEpoch 0".formatted(shardCount);
        }
        for (int index = 0; index < options.members().size(); index++) {
            StoreMember member = options.members().get(index);
            Optional<String> ip = member.resolveIp();
            List<String> words = linesById.get(deriveNodeId(index));
            if (words != null) {
                ip.ifPresent(value -> words.set(ADDRESS, words.get(ADDRESS).replaceFirst("^[^@]*(?=:\\d+@)", value)));
                continue;
            }
            if (ip.isEmpty()) {
                return false;
            }
            int shard = index / shardSize;
            boolean isPrimary = index % shardSize == 0;
            String line = "%s %s:%d@%d%s %s,nofailover %s 0 0 %d disconnected"
                    .formatted(
                            deriveNodeId(index),
                            ip.get(),
                            member.port(),
                            member.busPort(),
                            member.hasHostName() ? "," + member.host() : "",
                            isPrimary ? "master" : "slave",
                            isPrimary ? "-" : deriveNodeId(shard * shardSize),
                            isNew ? shard + 1 : 0);
            if (isNew && isPrimary) {
                line += " %d-%d".formatted(SLOT_COUNT * shard / shardCount, SLOT_COUNT * (shard + 1) / shardCount - 1);
            }
            linesById.put(deriveNodeId(index), new ArrayList<>(Splitter.on(' ').splitToList(line)));
        }
        return true;
    }

    /** Failure flags are another server's opinion, and only a server's own line lists its migrations, in brackets. */
    private void assignToNode(String ownId, ClusterStateFile ownFile) {
        List<String> migrations = ownFile.linesById.getOrDefault(ownId, List.of()).stream()
                .filter(word -> word.startsWith("["))
                .toList();
        linesById.forEach((id, words) -> {
            words.removeIf(word -> word.startsWith("["));
            words.set(FLAGS, words.get(FLAGS).replaceAll("myself,|,fail\\??", ""));
            if (id.equals(ownId)) {
                words.set(FLAGS, "myself," + words.get(FLAGS));
                if (words.size() > FIRST_SLOT) {
                    words.addAll(migrations);
                }
            }
        });
    }

    /** A primary that was replaced while it was down has no slots, and would never become a replica by itself. */
    private void rejoinShard(StoreNodeOptions options, String ownId) {
        List<String> ownWords = linesById.getOrDefault(ownId, List.of());
        if (ownWords.size() != FIRST_SLOT || !ownWords.get(PRIMARY_ID).equals("-")) {
            return;
        }
        int shardSize = options.replicaCount() + 1;
        int firstIndex = (options.id() - 1) / shardSize * shardSize;
        for (int index = firstIndex; index < firstIndex + shardSize; index++) {
            if (linesById.getOrDefault(deriveNodeId(index), List.of()).size() > FIRST_SLOT) {
                ownWords.set(FLAGS, ownWords.get(FLAGS).replace("master", "slave"));
                ownWords.set(PRIMARY_ID, deriveNodeId(index));
            }
        }
    }
}
