package io.trimfan.leaf;

import io.trimfan.core.catalog.SignatureId;
import io.trimfan.core.deployment.Canary;
import io.trimfan.core.deployment.Deployment;
import io.trimfan.leaf.table.TableState;
import io.trimfan.transport.Message.DesiredState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An immutable snapshot of what a leaf runs, which its sessions read without locks.
 *
 * @param activeModel the announced version, or null while the leaf accepts no new requests
 * @param standbyModel the other loaded version, which scores only the frames that name it
 * @param drainingModels recently replaced versions, latest first, which still score the frames already on their way
 * @param tables the resident rows of the versions
 * @param error why a version that the leaf needs has not loaded
 */
public record ServingState(
        DesiredState desiredState,
        @Nullable LoadedModel activeModel,
        @Nullable LoadedModel standbyModel,
        List<LoadedModel> drainingModels,
        List<String> loadedVersions,
        TableState tables,
        @Nullable String error) {
    /** Returns the standby version if it is a canary by user, so that roots send it frames. */
    @Nullable
    LoadedModel findUserCanary() {
        Deployment deployment = desiredState.deployment();
        return deployment != null && deployment.findUserCanaryVersion() != null ? standbyModel : null;
    }

    /** Whether a frame with {@code versionId} names the standby version, and that is a shadow. */
    boolean isShadowVersion(int versionId) {
        Deployment deployment = desiredState.deployment();
        Canary canary = deployment == null ? null : deployment.canary();
        return versionId < 0 && canary != null && canary.mode() == Canary.Mode.SHADOW;
    }

    /** Returns the version that scores a payload trimmed to {@code signatureId}: the named one, or else the latest. */
    @Nullable
    LoadedModel findModel(SignatureId signatureId, int versionId) {
        if (isNamed(activeModel, signatureId, versionId)) {
            return activeModel;
        }
        if (versionId < 0 && isNamed(standbyModel, signatureId, versionId)) {
            return standbyModel;
        }
        LoadedModel latest = hasSignature(activeModel, signatureId) ? activeModel : null;
        for (LoadedModel model : drainingModels) {
            if (isNamed(model, signatureId, versionId)) {
                return model;
            }
            latest = latest == null && hasSignature(model, signatureId) ? model : latest;
        }
        return latest;
    }

    /** Returns the version for a payload that no version's signature matches: the standby one if named, or else the active one. */
    @Nullable
    LoadedModel selectModel(int versionId) {
        return standbyModel != null && standbyModel.getAnnouncement().versionId() == -versionId
                ? standbyModel
                : activeModel;
    }

    private static boolean isNamed(@Nullable LoadedModel model, SignatureId signatureId, int versionId) {
        return model != null
                && model.getAnnouncement().versionId() == Math.abs(versionId)
                && hasSignature(model, signatureId);
    }

    private static boolean hasSignature(@Nullable LoadedModel model, SignatureId signatureId) {
        return model != null && model.getSignature().getId().equals(signatureId);
    }
}
