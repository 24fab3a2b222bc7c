-- ENS names, with their price and when they expire.
SELECT
    block_number,
    log_index,
    hex(transaction_hash) AS tx_hash,
    e.name || '.eth' AS name,
    CASE WHEN character_length(e.name) <= 4 THEN 'short' ELSE 'long' END AS tier,
    hex(e.label) AS label,
    hex(e.owner) AS owner,
    try_uint256_to_decimal(e.base_cost, 18) + try_uint256_to_decimal(e.premium, 18) AS ether,
    CAST(try_uint256_to_decimal(e.expires) AS BIGINT) AS expires
FROM (
    SELECT *, decode_event(
        'NameRegistered(
            string name, bytes32 indexed label, address indexed owner, uint256 baseCost,
            uint256 premium, uint256 expires
        )',
        topic0, topic1, topic2, topic3, data
    ) AS e
    FROM logs
)
WHERE e IS NOT NULL
