package io.trimfan.core.snapshot;

import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.core.row.PackedGroup;
import io.trimfan.core.row.Row;

/** A catalog's cold-start rows, packed as one row of revision 0 per scope. Build it once per catalog. */
public record ColdStartRows(Row user, Row candidate) {
    public static final ColdStartRows NONE = of(Catalog.EMPTY);

    public static ColdStartRows of(Catalog catalog) {
        return new ColdStartRows(packRow(catalog, Scope.USER), packRow(catalog, Scope.CANDIDATE));
    }

    Row getRow(Scope scope) {
        return scope == Scope.USER ? user : candidate;
    }

    private static Row packRow(Catalog catalog, Scope scope) {
        return Row.of(
                0,
                catalog.getColdStartRows().stream()
                        .filter(row -> row.group().scope() == scope)
                        .map(row -> PackedGroup.of(GroupLayout.of(row.group()), row.values()))
                        .toList());
    }
}
