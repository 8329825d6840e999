package io.trimfan.client;

/**
 * What a client has sent since it was built.
 *
 * @param hedgeCount attempts that started because the earlier ones were slow
 * @param retryCount attempts that started because an earlier one failed, was refused or was degraded
 * @param deniedCount requests for which the budget did not allow a hedge or retry
 */
public record ClientCounts(long requestCount, long hedgeCount, long retryCount, long deniedCount) {}
