/** One member of the registry: a ZooKeeper server that distrusts its own disk. */
@NullMarked
package io.trimfan.registryserver;

import org.jspecify.annotations.NullMarked;
