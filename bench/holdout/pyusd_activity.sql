-- One token's transfers, for its issuer's dashboard.
SELECT
    block_number,
    log_index,
    hex(transaction_hash) AS tx_hash,
    CASE
        WHEN e.from = 0x0000000000000000000000000000000000000000 THEN 'mint'
        WHEN e.to = 0x0000000000000000000000000000000000000000 THEN 'burn'
        ELSE 'transfer'
    END AS action,
    hex(e.from) AS sender,
    hex(e.to) AS recipient,
    try_uint256_to_decimal(e.value, 6) AS amount
FROM (
    SELECT *, decode_event(
        'Transfer(address indexed from, address indexed to, uint256 value)',
        topic0, topic1, topic2, topic3, data
    ) AS e
    FROM logs
    WHERE address = 0x6c3ea9036406852006290770bedfcaba0e23a0e8
)
WHERE e IS NOT NULL
ORDER BY block_number, log_index
