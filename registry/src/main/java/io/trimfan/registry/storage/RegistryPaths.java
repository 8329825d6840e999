package io.trimfan.registry.storage;

import static com.google.common.base.Preconditions.checkArgument;
import static io.trimfan.core.deployment.Names.checkName;

import com.google.common.base.Splitter;
import io.trimfan.core.deployment.LeafEndpoint;
import java.util.List;

/** The layout of the znode tree. Methods validate every name that becomes part of a path. */
public final class RegistryPaths {
    /** Every {@link Transaction} increments the version of this znode, whose data is the IDs of the latest ones. */
    public static final String BASE = "/trimfan";

    public static final String CLUSTER = BASE + "/cluster";
    public static final String CATALOG = BASE + "/catalog";
    public static final String TOPOLOGY = BASE + "/topology";
    public static final String DEPLOYMENTS = BASE + "/deployments";
    public static final String MODELS = BASE + "/models";
    public static final String BLOBS = BASE + "/blobs";

    /** Exists once a command has recorded the cluster's feature store. */
    public static final String STORE = BASE + "/store";

    /** Exists while a restore is unfinished. */
    public static final String RESTORE = BASE + "/restore";

    /** Persistent. The names of the children hold each whole {@link LeafEndpoint}, so one read lists every leaf. */
    public static final String ENDPOINTS = BASE + "/endpoints";

    /** Ephemeral, and watched by no node, so a leaf's status update causes no other traffic. */
    public static final String LEAVES = BASE + "/leaves";

    /** Ephemeral. */
    public static final String ROOTS = BASE + "/roots";

    /** Ephemeral, and watched by every root and leaf. */
    public static final String PUBLISHERS = BASE + "/publishers";

    /** No leaf ID starts with this. */
    static final String ZONE_PREFIX = "@zone@";

    /** The pool's znodes are among the leaves' records, which nodes may create in a registry of any release. */
    public static final String POOL_ASSIGNMENTS = LEAVES + "/@pool@assignments";

    /** Ephemeral. Its owner runs the pool's controller. */
    public static final String POOL_CONTROLLER = LEAVES + "/@pool@controller";

    static final String LEAF_REPORT_PREFIX = LEAVES + "/@pool@report@";

    private RegistryPaths() {}

    /** Ephemeral. It exists while a command deploys the partition's first model. */
    public static String toDeferralPath(String partition) {
        return TOPOLOGY + "/" + checkName("partition", partition);
    }

    public static String toDeploymentPath(String model) {
        return DEPLOYMENTS + "/" + checkName("model name", model);
    }

    /** The parent znode holds the same deployment in record version 1. */
    static String toDeploymentVersion2Path(String model) {
        return toDeploymentPath(model) + "/v2";
    }

    public static String toModelPath(String model) {
        return MODELS + "/" + checkName("model name", model);
    }

    public static String toManifestPath(String model, String version) {
        return toModelPath(model) + "/" + checkName("version", version);
    }

    static String toVerificationPath(String model, String version) {
        return toManifestPath(model, version) + "/verification";
    }

    public static String toLeafPath(String leafId) {
        return LEAVES + "/" + checkName("leaf ID", leafId);
    }

    /** Ephemeral. */
    public static String toLeafReportPath(String leafId) {
        return LEAF_REPORT_PREFIX + checkName("leaf ID", leafId);
    }

    public static String toRootPath(String rootId) {
        return ROOTS + "/" + checkName("root ID", rootId);
    }

    public static String toPublisherPath(String publisherId) {
        return PUBLISHERS + "/" + checkName("publisher ID", publisherId);
    }

    public static String toEndpointPath(LeafEndpoint leaf) {
        return "%s/%s@%s@%s"
                .formatted(
                        ENDPOINTS,
                        checkName("leaf ID", leaf.leafId()),
                        checkName("partition", leaf.partition()),
                        leaf.address());
    }

    /** Returns the znodes of an endpoint. Its zone has one of its own, because earlier releases skip a name with more fields. */
    public static List<String> toEndpointPaths(LeafEndpoint leaf) {
        String zone = leaf.zone();
        return zone == null
                ? List.of(toEndpointPath(leaf))
                : List.of(toEndpointPath(leaf), toZonePath(leaf.leafId(), zone));
    }

    static String toZonePath(String leafId, String zone) {
        return ENDPOINTS + "/" + ZONE_PREFIX + checkName("leaf ID", leafId) + "@" + checkName("zone", zone);
    }

    static LeafEndpoint parseEndpoint(String znodeName) {
        List<String> fields = Splitter.on('@').limit(3).splitToList(znodeName);
        checkArgument(fields.size() == 3, "its name is not LEAF_ID@PARTITION@ADDRESS");
        return new LeafEndpoint(fields.get(0), fields.get(1), fields.get(2));
    }
}
