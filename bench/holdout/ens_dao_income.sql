-- What each new name paid the ENS DAO's treasury, by the tiers of its price list.
SELECT
    block_number,
    log_index,
    e.name || '.eth' AS name,
    CASE length(e.name) WHEN 3 THEN '3 letters' WHEN 4 THEN '4 letters' ELSE '5 or more' END AS tier,
    hex(e.owner) AS owner,
    try_uint256_to_decimal(e.base_cost + e.premium, 18) AS income_eth,
    e.premium > 0 AS paid_premium,
    CAST(to_timestamp(CAST(e.expires AS BIGINT)) AS DATE) AS expires_on
FROM (
    SELECT *, decode_event(
        'NameRegistered(string name, bytes32 indexed label, address indexed owner, uint256 baseCost, uint256 premium, uint256 expires)',
        topic0, topic1, topic2, topic3, data
    ) AS e
    FROM logs
)
WHERE e IS NOT NULL
