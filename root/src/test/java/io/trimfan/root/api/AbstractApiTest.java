package io.trimfan.root.api;

import static io.trimfan.root.api.ApiFixture.TIMEOUT;
import static org.awaitility.Awaitility.await;

import io.trimfan.node.Credentials;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test a server without credentials, and checks that it leaked no permit. */
abstract class AbstractApiTest {
    ApiFixture api;

    @BeforeEach
    void startServer(@TempDir Path directory) {
        api = new ApiFixture(directory, Credentials.NONE);
    }

    @AfterEach
    void stopServer() {
        api.close();
        await().atMost(TIMEOUT).pollDelay(Duration.ZERO).until(() -> api.service.heldPermitCount.get() == 0);
    }
}
