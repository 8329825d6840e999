package io.trimfan.core.value;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EventTimesTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "1577872800000",
                "2020-01-01T10:00:00Z",
                "2020-01-01T11:00:00+01:00",
                "2020-01-01T15:30:00.000+0530",
                "2020-01-01 02:00:00-08"
            })
    void parsesEveryFormOfOffset(String text) {
        assertThat(EventTimes.parseMillis(text, "time")).isEqualTo(1_577_872_800_000L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"2020-01-01T10:00:00", "2020-02-30T10:00:00Z", "2020-01-01T10:00:00+01:00+02"})
    void refusesTimeThatNamesNoSingleInstant(String text) {
        assertThatThrownBy(() -> EventTimes.parseMillis(text, "time")).hasMessageContaining("UTC offset");
    }
}
