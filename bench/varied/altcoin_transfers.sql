-- Transfers of every token but the three largest, with a sortable ID.
WITH transfers AS (
    SELECT *, decode_event(
        'Transfer(address indexed from, address indexed to, uint256 value)',
        topic0, topic1, topic2, topic3, data
    ) AS e
    FROM logs
)
SELECT
    block_number,
    CAST(block_number AS BIGINT) * 100000 + log_index AS event_id,
    transaction_hash,
    address AS token,
    e.from AS from_address,
    e.to AS to_address,
    uint256_to_double(e.value) AS raw_amount,
    e.from = e.to AS is_self_transfer
FROM transfers
WHERE e IS NOT NULL AND address NOT IN (
    0xc02aaa39b223fe8d0a0e5c4f27ead9083c756cc2,
    0xdac17f958d2ee523a2206206994597c13d831ec7,
    0xa0b86991c6218b36c1d19d4a2e9eb0ce3606eb48
)
