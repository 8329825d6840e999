package io.trimfan.core.change;

import static io.trimfan.core.TrimfanException.invalidArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.ImmutableSet;
import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import io.trimfan.core.feature.Scope;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * What a change feed reports of one change: the entity's rows of {@code previousRevision} and {@code revision} differ only in
 * {@code changedGroups}. Both revisions are 0 if there is no such statement, as for a creation or a deletion.
 */
public record RowTransition(EntityKey key, long previousRevision, long revision, Set<String> changedGroups) {
    /*
     * A list is big-endian: the int32 count, and for each transition uint8 flags, the int64 ID and the two revisions.
     * With GROUPS_FLAG, an int32 count of names follows, each after its int32 length. Without it, the groups are those
     * of the preceding transition. A list's first transition has the flag, so lists can be concatenated.
     */
    private static final int CANDIDATE_FLAG = 1;
    private static final int GROUPS_FLAG = 2;
    private static final int MIN_ENCODED_SIZE = 1 + 3 * Long.BYTES;

    /** Returns a transition that says only that the entity may have changed. */
    public static RowTransition ofUnspecified(EntityKey key) {
        return new RowTransition(key, 0, 0, Set.of());
    }

    public boolean isSpecified() {
        return previousRevision != revision;
    }

    public static byte[] encodeAll(List<RowTransition> transitions) {
        ByteArrayDataOutput output = ByteStreams.newDataOutput((transitions.size() + 4) * MIN_ENCODED_SIZE);
        output.writeInt(transitions.size());
        Set<String> groups = null;
        for (RowTransition transition : transitions) {
            boolean hasOtherGroups = !transition.changedGroups.equals(groups);
            output.writeByte((transition.key.scope() == Scope.CANDIDATE ? CANDIDATE_FLAG : 0)
                    | (hasOtherGroups ? GROUPS_FLAG : 0));
            output.writeLong(transition.key.id());
            output.writeLong(transition.previousRevision);
            output.writeLong(transition.revision);
            if (hasOtherGroups) {
                groups = transition.changedGroups;
                output.writeInt(groups.size());
                for (String group : groups) {
                    byte[] name = group.getBytes(UTF_8);
                    output.writeInt(name.length);
                    output.write(name);
                }
            }
        }
        return output.toByteArray();
    }

    /** Consumes one list from {@code buffer}, or throws {@code INVALID_ARGUMENT}. */
    public static List<RowTransition> decodeAll(ByteBuffer buffer) {
        try {
            List<RowTransition> transitions = new ArrayList<>();
            Set<String> groups = Set.of();
            for (int count = readCount(buffer); count > 0; count--) {
                int flags = buffer.get();
                EntityKey key =
                        new EntityKey((flags & CANDIDATE_FLAG) == 0 ? Scope.USER : Scope.CANDIDATE, buffer.getLong());
                long previousRevision = buffer.getLong();
                long revision = buffer.getLong();
                groups = (flags & GROUPS_FLAG) == 0 ? groups : readGroups(buffer);
                transitions.add(new RowTransition(key, previousRevision, revision, groups));
            }
            return transitions;
        } catch (BufferUnderflowException | IndexOutOfBoundsException _) {
            throw invalidArgument("a list of row transitions is malformed at offset %d", buffer.position());
        }
    }

    /** Consumes the count that an encoded list starts with. */
    public static int readCount(ByteBuffer buffer) {
        return Objects.checkIndex(buffer.getInt(), buffer.remaining() + 1);
    }

    private static Set<String> readGroups(ByteBuffer buffer) {
        ImmutableSet.Builder<String> groups = ImmutableSet.builder();
        for (int count = readCount(buffer); count > 0; count--) {
            byte[] name = new byte[readCount(buffer)];
            buffer.get(name);
            groups.add(new String(name, UTF_8));
        }
        return groups.build();
    }
}
