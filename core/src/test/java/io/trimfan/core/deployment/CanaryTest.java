package io.trimfan.core.deployment;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.core.Json;
import io.trimfan.core.deployment.Canary.Mode;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CanaryTest {
    private static final int USER_COUNT = 100_000;
    private static final ChangeRequest REQUEST = new ChangeRequest("user", "", Instant.EPOCH, Instant.EPOCH);
    private static final Deployment STABLE = Deployment.of("click", "1", 1, REQUEST);
    private static final Deployment BY_USER = STABLE.startCanary(Canary.selectUsers("2", 10, Mode.USERS), REQUEST);

    @Test
    void largerShareKeepsUsers() {
        assertThat(selectUsers("click", 0.5)).hasSizeBetween(430, 570);
        assertThat(selectUsers("click", 10)).hasSizeBetween(9_700, 10_300);
        assertThat(selectUsers("click", 10).containsAll(selectUsers("click", 0.5)))
                .isTrue();
        assertThat(selectUsers("click", 100)).hasSize(USER_COUNT);
    }

    @Test
    void modelsSelectUsersIndependently() {
        Set<Long> users = selectUsers("click", 10);
        users.retainAll(selectUsers("share", 10));
        assertThat(users).hasSizeBetween(900, 1_100);
    }

    @Test
    void userHashIsFixed() {
        assertThat(Canary.hashUser("click", 42)).isEqualTo(0x9f3152412b3e8e28L);
    }

    @Test
    void canaryByUserIsActiveOnNoLeaf() {
        Deployment deployment = STABLE.startCanary(Canary.selectUsers("2", 100, Mode.USERS), REQUEST);
        assertThat(deployment.selectVersion("p0-0")).isEqualTo("1");
        assertThat(deployment.findUserCanaryVersion()).isEqualTo("2");
    }

    @Test
    void newShareContinuesTrialAndNewModeDoesNot() {
        ChangeRequest later = REQUEST.withTime(Instant.ofEpochSecond(1));
        assertThat(BY_USER.startCanary(Canary.selectUsers("2", 10, Mode.USERS), later))
                .isSameAs(BY_USER);
        assertThat(BY_USER.startCanary(Canary.selectUsers("2", 50, Mode.USERS), later)
                        .canary())
                .matches(BY_USER.canary()::isSameTrial);
        assertThat(BY_USER.startCanary(new Canary("2", 50, List.of("a")), later)
                        .canary()
                        .startTime())
                .isEqualTo(later.time());
        assertThat(BY_USER.rollBack(null, later)
                        .startCanary(BY_USER.canary(), later)
                        .canary())
                .doesNotMatch(BY_USER.canary()::isSameTrial);
    }

    /** Release 0.1 refuses unknown keys, so this text must not change. */
    @Test
    void recordVersion1HasOnlyItsKeys() {
        Deployment byLeaf = STABLE.withoutHistory()
                .startCanary(new Canary("2", 50, List.of("a")), REQUEST)
                .withThresholds(Map.of("min_requests", 5.0));
        assertThat(new String(Json.toBytes(DeploymentVersion1.of(byLeaf)), UTF_8))
                .isEqualTo("""
                {"model":"click","revision":{"epoch":1,"number":2},"stable_version":"1",\
                "canary":{"version":"2","percent":50.0,"leaf_ids":["a"]},"previous_versions":[],\
                "history":[{"action":"canary","time":"1970-01-01T00:00:00Z","user":"user","reason":"",\
                "stable_version":"1","canary_version":"2","canary_percent":50.0}]}""");
        assertThat(convertToVersion1(byLeaf).selectVersion("a")).isEqualTo("2");
    }

    @Test
    void recordVersion1OmitsCanaryByUserAndNeverReplacesIt() {
        Deployment version1 = convertToVersion1(BY_USER);
        assertThat(version1.canary()).isNull();
        assertThat(BY_USER.supersedes(version1)).isTrue();
        assertThat(version1.supersedes(BY_USER)).isFalse();
        assertThat(BY_USER.supersedes(BY_USER)).isFalse();
        assertThat(convertToVersion1(BY_USER.rollBack(null, REQUEST)).supersedes(BY_USER))
                .isTrue();
    }

    private static Deployment convertToVersion1(Deployment deployment) {
        return Json.parse(Json.toBytes(DeploymentVersion1.of(deployment)), Deployment.class, "record");
    }

    private static Set<Long> selectUsers(String model, double percent) {
        Canary canary = Canary.selectUsers("2", percent, Mode.USERS);
        return LongStream.range(0, USER_COUNT)
                .filter(userId -> canary.includesUser(Canary.hashUser(model, userId)))
                .boxed()
                .collect(Collectors.toSet());
    }
}
