-- Transfers of at least 100 dollars in three stablecoins.
SELECT
    block_number,
    log_index,
    hex(transaction_hash) AS tx_hash,
    CASE
        WHEN address = 0xdac17f958d2ee523a2206206994597c13d831ec7 THEN 'USDT'
        WHEN address = 0xa0b86991c6218b36c1d19d4a2e9eb0ce3606eb48 THEN 'USDC'
        ELSE 'PYUSD'
    END AS symbol,
    CASE
        WHEN e.from = 0x0000000000000000000000000000000000000000 THEN 'mint'
        WHEN e.to = 0x0000000000000000000000000000000000000000 THEN 'burn'
        ELSE 'transfer'
    END AS kind,
    hex(e.from) AS sender,
    hex(e.to) AS recipient,
    try_uint256_to_decimal(e.value, 6) AS dollars
FROM (
    SELECT *, decode_event(
        'Transfer(address indexed from, address indexed to, uint256 value)',
        topic0, topic1, topic2, topic3, data
    ) AS e
    FROM logs
    WHERE address IN (
        0xdac17f958d2ee523a2206206994597c13d831ec7,
        0xa0b86991c6218b36c1d19d4a2e9eb0ce3606eb48,
        0x6c3ea9036406852006290770bedfcaba0e23a0e8
    )
)
WHERE e IS NOT NULL AND try_uint256_to_decimal(e.value, 6) >= 100
