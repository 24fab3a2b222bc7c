-- Ether wrapped and unwrapped, as a signed decimal.
SELECT
    block_number,
    log_index,
    hex(transaction_hash) AS tx_hash,
    hex(e.dst) AS account,
    'wrap' AS action,
    try_uint256_to_decimal(e.wad, 18) AS ether
FROM (
    SELECT *, decode_event(
        'Deposit(address indexed dst, uint256 wad)',
        topic0, topic1, topic2, topic3, data
    ) AS e
    FROM logs
    WHERE address = 0xc02aaa39b223fe8d0a0e5c4f27ead9083c756cc2
)
WHERE e IS NOT NULL
UNION ALL
SELECT
    block_number,
    log_index,
    hex(transaction_hash) AS tx_hash,
    hex(e.src) AS account,
    'unwrap' AS action,
    -try_uint256_to_decimal(e.wad, 18) AS ether
FROM (
    SELECT *, decode_event(
        'Withdrawal(address indexed src, uint256 wad)',
        topic0, topic1, topic2, topic3, data
    ) AS e
    FROM logs
    WHERE address = 0xc02aaa39b223fe8d0a0e5c4f27ead9083c756cc2
)
WHERE e IS NOT NULL
