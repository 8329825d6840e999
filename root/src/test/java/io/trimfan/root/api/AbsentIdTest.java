package io.trimfan.root.api;

import static io.trimfan.root.api.ApiFixture.REQUEST;
import static io.trimfan.root.api.ApiFixture.assertError;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Descriptors.FieldDescriptor;
import io.grpc.Status;
import io.trimfan.api.v1.ScoringProto;
import org.junit.jupiter.api.Test;

/** Protobuf reads an absent number as 0, which is a valid ID. */
class AbsentIdTest extends AbstractApiTest {
    @Test
    void requestWithoutUserIdOrCandidateIdsIsRefused() {
        assertError(
                () -> api.callScore(REQUEST.toBuilder().clearUserId().build()),
                Status.Code.INVALID_ARGUMENT,
                "'user_id' is required");
        assertError(
                () -> api.callScore(REQUEST.toBuilder().clearCandidateIds().build()),
                Status.Code.INVALID_ARGUMENT,
                "'candidate_ids' requires at least one ID");
        assertThat(api.service.queries).isEmpty();
    }

    @Test
    void userZeroIsScored() {
        api.callScore(REQUEST.toBuilder().setUserId(0).build());

        assertThat(api.service.queries.remove().userId()).isZero();
    }

    @Test
    void everyIdOfEveryCallDistinguishesAbsentFromZero() {
        assertThat(ScoringProto.getDescriptor().getServices().stream()
                        .flatMap(service -> service.getMethods().stream())
                        .flatMap(method -> method.getInputType().getFields().stream())
                        .filter(field -> field.getType() == FieldDescriptor.Type.SFIXED64))
                .isNotEmpty()
                .allMatch(field -> field.isRepeated() || field.hasPresence());
    }
}
