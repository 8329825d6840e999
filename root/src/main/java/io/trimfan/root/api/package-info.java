/** A root's client port: gRPC, HTTP/JSON, metrics, health and the status page. */
@NullMarked
package io.trimfan.root.api;

import org.jspecify.annotations.NullMarked;
