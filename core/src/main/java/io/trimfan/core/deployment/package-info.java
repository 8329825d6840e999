/** What should run where: the topology, each model's deployment, and the nodes' records. */
@NullMarked
package io.trimfan.core.deployment;

import org.jspecify.annotations.NullMarked;
