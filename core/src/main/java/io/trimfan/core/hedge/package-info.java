/** When a call to one replica is repeated on another. Leaves and store replicas share these rules. */
@NullMarked
package io.trimfan.core.hedge;

import org.jspecify.annotations.NullMarked;
