/** One member of the registry: a ZooKeeper server that distrusts its own disk. */
@NullMarked
package io.trimfan.registry.server;

import org.jspecify.annotations.NullMarked;
