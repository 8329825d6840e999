package io.trimfan.store.valkey;

import com.google.common.base.Splitter;
import com.google.common.net.HostAndPort;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** One server's reply to {@code CLUSTER NODES}. Lettuce's parser drops the flags and migrations that safety needs. */
record ClusterView(List<Member> members) {
    /**
     * One server of the cluster.
     *
     * @param address its announced host name if it has one, and otherwise {@code ipAddress}
     * @param primaryId "-" unless the server is a replica
     * @param migratingSlots known only to the server itself
     * @param sourceIdsByImportedSlot known only to the server itself
     */
    record Member(
            String id,
            HostAndPort address,
            HostAndPort ipAddress,
            Set<String> flags,
            String primaryId,
            long configEpoch,
            BitSet slots,
            BitSet migratingSlots,
            Map<Integer, String> sourceIdsByImportedSlot) {
        boolean isReplica() {
            return !primaryId.equals("-");
        }

        boolean ownsSlots() {
            return !isReplica() && !slots.isEmpty();
        }

        /** Whether a majority of the primaries has declared the server unreachable. */
        boolean isFailed() {
            return flags.contains("fail");
        }

        boolean isSuspected() {
            return isFailed() || flags.contains("fail?");
        }

        /** Whether the server starts an election by itself. One that {@link NodeGuard} supervises does not. */
        boolean isElectable() {
            return !flags.contains("nofailover");
        }

        /** Returns the slot of the shard's own keys, or {@link ValkeyKeys#NO_SLOT}. */
        int getAnchorSlot() {
            return ValkeyKeys.selectAnchorSlot(slot -> slots.get(slot) && !migratingSlots.get(slot));
        }
    }

    /** {@code serverAddress} supplies the host of a server that does not know its own. */
    static ClusterView parse(String reply, HostAndPort serverAddress) {
        return new ClusterView(reply.lines()
                .map(line -> parseMember(Splitter.on(' ').omitEmptyStrings().splitToList(line), serverAddress))
                .filter(member -> !member.flags.contains("handshake"))
                .toList());
    }

    // ID IP:PORT@BUS_PORT[,HOSTNAME] FLAGS PRIMARY_ID PING_TIME PONG_TIME CONFIG_EPOCH LINK_STATE SLOT...
    private static Member parseMember(List<String> words, HostAndPort serverAddress) {
        List<String> endpoint = Splitter.onPattern("[@,]").splitToList(words.get(1));
        int colonIndex = endpoint.getFirst().lastIndexOf(':');
        String ip =
                colonIndex == 0 ? serverAddress.getHost() : endpoint.getFirst().substring(0, colonIndex);
        int port = Integer.parseInt(endpoint.getFirst().substring(colonIndex + 1));
        String host = endpoint.size() > 2 && !endpoint.get(2).isEmpty() ? endpoint.get(2) : ip;

        BitSet slots = new BitSet();
        BitSet migratingSlots = new BitSet();
        Map<Integer, String> sourceIds = new HashMap<>();
        for (String word : words.subList(8, words.size())) {
            // FIRST[-LAST], [SLOT->-TARGET_ID] or [SLOT-<-SOURCE_ID]
            List<String> parts =
                    Splitter.onPattern("[-<>\\[\\]]").omitEmptyStrings().splitToList(word);
            int slot = Integer.parseInt(parts.getFirst());
            if (word.contains(">")) {
                migratingSlots.set(slot);
            } else if (word.contains("<")) {
                sourceIds.put(slot, parts.getLast());
            } else {
                slots.set(slot, Integer.parseInt(parts.getLast()) + 1);
            }
        }
        return new Member(
                words.get(0),
                HostAndPort.fromParts(host, port),
                HostAndPort.fromParts(ip, port),
                Set.copyOf(Splitter.on(',').splitToList(words.get(2))),
                words.get(3),
                Long.parseLong(words.get(6)),
                slots,
                migratingSlots,
                sourceIds);
    }

    /** Returns the server that answered. */
    Member getSelf() {
        return members.stream()
                .filter(member -> member.flags.contains("myself"))
                .findFirst()
                .orElseThrow();
    }

    Optional<Member> findMember(String id) {
        return members.stream().filter(member -> member.id.equals(id)).findFirst();
    }

    List<Member> getReplicas(Member primary) {
        return members.stream()
                .filter(member -> member.primaryId.equals(primary.id))
                .toList();
    }

    /** Whether this view has every failover and change of slot ownership that {@code other} has. */
    boolean isAsRecentAs(ClusterView other) {
        return getMaxEpoch() == other.getMaxEpoch()
                ? getSlotCount() >= other.getSlotCount()
                : getMaxEpoch() > other.getMaxEpoch();
    }

    Stream<Member> streamPrimaries() {
        return members.stream().filter(Member::ownsSlots);
    }

    private long getMaxEpoch() {
        return members.stream().mapToLong(Member::configEpoch).max().orElse(0);
    }

    private int getSlotCount() {
        return streamPrimaries().mapToInt(member -> member.slots.cardinality()).sum();
    }
}
