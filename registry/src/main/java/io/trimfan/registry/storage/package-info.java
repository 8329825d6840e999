/** How records and large values are stored in ZooKeeper. */
@NullMarked
package io.trimfan.registry.storage;

import org.jspecify.annotations.NullMarked;
