/** The client API as gRPC calls with protobuf messages. */
@NullMarked
package io.trimfan.root.api.grpc;

import org.jspecify.annotations.NullMarked;
