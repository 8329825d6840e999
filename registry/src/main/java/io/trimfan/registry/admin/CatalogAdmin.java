package io.trimfan.registry.admin;

import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.deployment.Deployment;
import io.trimfan.core.deployment.ModelVersion;
import io.trimfan.core.feature.Feature;
import io.trimfan.registry.RegistryClient;
import io.trimfan.registry.storage.BlobStore;
import io.trimfan.registry.storage.CatalogRecord;
import io.trimfan.registry.storage.RecordReader;
import io.trimfan.registry.storage.RegistrySession;
import io.trimfan.registry.storage.Transaction;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** The append-only catalog. A retired feature keeps its definition, because stored rows still contain it. */
public final class CatalogAdmin {
    private final RegistrySession session;

    public CatalogAdmin(RegistryClient client) {
        session = client.getSession();
    }

    public Catalog getCatalog() {
        return session.runTransaction(Transaction::getCatalog);
    }

    /** Adds the new groups of {@code additions}, and returns the resulting catalog. */
    public Catalog applyCatalog(Catalog additions) {
        List<BlobStore.Upload> uploads = new ArrayList<>();
        try {
            return session.runTransaction(transaction -> {
                Catalog current = transaction.getCatalog();
                Catalog merged = current.merge(additions);
                byte[] json = merged.toJson();
                if (!Arrays.equals(json, current.toJson())) {
                    uploads.add(new BlobStore(session).uploadBlob(json));
                    CatalogRecord replaced = transaction.findCatalogRecord();
                    if (replaced != null) {
                        transaction.deleteBlob(replaced.content().id());
                    }
                    transaction.putCatalog(new CatalogRecord(
                            transaction.commitUpload(uploads.getLast()), transaction.listRetiredFeatures()));
                }
                return merged;
            });
        } finally {
            uploads.forEach(BlobStore.Upload::close);
        }
    }

    /** Returns, by feature name, the live and rollback versions that read it. Unread features are omitted. */
    public Map<String, List<ModelVersion>> getUsage() {
        return session.runTransaction(CatalogAdmin::readUsage);
    }

    public List<String> listRetiredFeatures() {
        return session.runTransaction(Transaction::listRetiredFeatures);
    }

    /**
     * Forbids, or allows again, publishing and deploying versions that read {@code featureNames}. Retiring is refused
     * while a live or rollback version reads one of them.
     */
    public void setRetired(Collection<String> featureNames, boolean isRetired) {
        session.runTransaction(transaction -> {
            Catalog catalog = transaction.getCatalog();
            Map<String, List<ModelVersion>> usage = readUsage(transaction);
            Set<String> retired = new TreeSet<>(transaction.listRetiredFeatures());
            for (String name : featureNames) {
                if (catalog.findFeature(name) == null) {
                    throw new TrimfanException(Code.NOT_FOUND, "feature '%s' is not in the catalog", name);
                }
                if (!isRetired) {
                    retired.remove(name);
                } else if (usage.containsKey(name)) {
                    throw new TrimfanException(
                            Code.FAILED_PRECONDITION,
                            "feature '%s' cannot be retired, because live or rollback versions read it: %s",
                            name,
                            usage.get(name));
                } else {
                    retired.add(name);
                }
            }
            CatalogRecord record = transaction.findCatalogRecord();
            if (record != null) {
                transaction.putCatalog(new CatalogRecord(record.content(), List.copyOf(retired)));
            }
            return retired;
        });
    }

    /** Refuses a signature with a feature that is retired, or is not in the catalog with the same definition. */
    static void checkFeaturesAvailable(RecordReader reader, Signature signature) {
        Catalog catalog = reader.getCatalog();
        Set<String> retired = Set.copyOf(reader.listRetiredFeatures());
        for (Feature feature : signature.getFeatures()) {
            if (!feature.equals(catalog.findFeature(feature.name()))) {
                throw new TrimfanException(
                        Code.FAILED_PRECONDITION, "the model reads %s, which is not in the catalog", feature);
            }
            if (retired.contains(feature.name())) {
                throw new TrimfanException(
                        Code.FAILED_PRECONDITION,
                        "the model reads feature '%s', which is retired; 'catalog retire --undo' restores it",
                        feature.name());
            }
        }
    }

    private static Map<String, List<ModelVersion>> readUsage(RecordReader reader) {
        Map<String, List<ModelVersion>> usage = new HashMap<>();
        for (Deployment deployment : reader.listDeployments()) {
            for (String version : deployment.listVersionsInUse()) {
                for (Feature feature :
                        reader.getSignature(deployment.model(), version).getFeatures()) {
                    usage.computeIfAbsent(feature.name(), _ -> new ArrayList<>())
                            .add(new ModelVersion(deployment.model(), version));
                }
            }
        }
        return usage;
    }
}
