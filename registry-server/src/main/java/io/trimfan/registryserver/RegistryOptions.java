package io.trimfan.registryserver;

import static io.trimfan.core.TrimfanException.invalidArgument;

import io.trimfan.node.Credentials;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The configuration of one member.
 *
 * @param id the 1-based index of this member in {@code members}
 * @param zone the availability zone, or null for none
 * @param host the address to listen on
 * @param members the same list on every member
 */
public record RegistryOptions(
        int id,
        @Nullable String zone,
        Path dataDirectory,
        String host,
        int clientPort,
        List<MemberAddress> members,
        Credentials credentials) {
    public RegistryOptions {
        members = List.copyOf(members);
        if (id < 1 || id > members.size()) {
            throw invalidArgument("id=%d must be from 1 to the number of members, %d", id, members.size());
        }
        if (Set.copyOf(members).size() < members.size()) {
            throw invalidArgument("members=%s contains a duplicate", members);
        }
        credentials.checkBindAddress(host);
        if (!credentials.isEnabled()) {
            credentials.checkBindAddress(members.get(id - 1).host());
        }
    }

    MemberAddress getMember(int memberId) {
        return members.get(memberId - 1);
    }
}
