package io.trimfan.leaf;

import static io.trimfan.transport.Message.ANY_VERSION;
import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.core.catalog.SignatureId;
import io.trimfan.core.deployment.Topology;
import io.trimfan.leaf.table.TableState;
import io.trimfan.transport.Message.DesiredState;
import java.util.List;
import org.junit.jupiter.api.Test;

class ServingStateTest {
    private static final LoadedModel V1 = TestModels.createVersion("v1", "likes", 1);
    private static final LoadedModel V2 = TestModels.createVersion("v2", "likes", 2);
    private static final LoadedModel V3 = TestModels.createVersion("v3", "views", 3);
    private static final SignatureId LIKES = V1.getSignature().getId();
    private static final SignatureId VIEWS = V3.getSignature().getId();

    @Test
    void standbyVersionIsFoundOnlyByItsStandbyId() {
        ServingState state = createState(V2, V1);

        assertThat(state.findModel(LIKES, getStandbyId(V1))).isSameAs(V1);
        assertThat(state.findModel(LIKES, getActiveId(V1))).isSameAs(V2);
        assertThat(state.findModel(LIKES, ANY_VERSION)).isSameAs(V2);
    }

    @Test
    void signatureAloneDoesNotSelectStandbyVersion() {
        assertThat(createState(V1, V3).findModel(VIEWS, ANY_VERSION)).isNull();
        assertThat(createState(V1, V3).findModel(VIEWS, getActiveId(V3))).isNull();
    }

    @Test
    void namedVersionNeverScoresAnotherSignature() {
        assertThat(createState(V1, V3).findModel(LIKES, getStandbyId(V3))).isSameAs(V1);
        assertThat(createState(V1, V3).findModel(VIEWS, getActiveId(V1))).isNull();
    }

    @Test
    void standbyIdStillFindsVersionThatHasBecomeActive() {
        assertThat(createState(V1, V2).findModel(LIKES, getStandbyId(V1))).isSameAs(V1);
    }

    @Test
    void drainingVersionScoresFramesThatNameIt() {
        assertThat(createState(V2, null, V1).findModel(LIKES, getActiveId(V1))).isSameAs(V1);
        assertThat(createState(V2, null, V1).findModel(LIKES, ANY_VERSION)).isSameAs(V2);
    }

    @Test
    void unnamedFrameGetsLatestVersionWithItsSignature() {
        assertThat(createState(V3, null, V2, V1).findModel(LIKES, ANY_VERSION)).isSameAs(V2);
        assertThat(createState(null, null, V2, V1).findModel(LIKES, getActiveId(V1)))
                .isSameAs(V1);
    }

    private static ServingState createState(LoadedModel active, LoadedModel standby, LoadedModel... draining) {
        return new ServingState(
                new DesiredState(Topology.EMPTY, null),
                active,
                standby,
                List.of(draining),
                List.of(),
                TableState.EMPTY,
                null);
    }

    private static int getActiveId(LoadedModel model) {
        return model.getAnnouncement().versionId();
    }

    private static int getStandbyId(LoadedModel model) {
        return model.getStandbyAnnouncement().versionId();
    }
}
