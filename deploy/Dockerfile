# Build from the top of an unpacked release archive: docker build --file deploy/Dockerfile --tag trimfan:0.3.0 .
# This file has never been built by a container engine; docs/operations.md says what was checked.
FROM eclipse-temurin:25-jdk

COPY lib /usr/local/trimfan/lib
COPY jvm /usr/local/trimfan/jvm
COPY bin /usr/local/trimfan/bin
ENV PATH=/usr/local/trimfan/bin:$PATH

USER 10001:10001
# The script replaces itself with the JVM, which therefore receives SIGTERM and drains.
ENTRYPOINT ["trimfan"]
CMD ["--help"]
