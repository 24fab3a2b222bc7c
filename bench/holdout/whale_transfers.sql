-- Stablecoin transfers of $100,000 or more.
WITH coins (contract, symbol, decimals) AS (
    VALUES
        (0xdac17f958d2ee523a2206206994597c13d831ec7, 'USDT', 6),
        (0xa0b86991c6218b36c1d19d4a2e9eb0ce3606eb48, 'USDC', 6),
        (0x6b175474e89094c44da98b954eedeac495271d0f, 'DAI', 18),
        (0x853d955acef822db058eb8505911ed77f175b99e, 'FRAX', 18),
        (0x6c3ea9036406852006290770bedfcaba0e23a0e8, 'PYUSD', 6)
),
transfers AS (
    SELECT *, decode_event(
        'Transfer(address indexed from, address indexed to, uint256 value)',
        topic0, topic1, topic2, topic3, data
    ) AS e
    FROM logs
)
SELECT
    block_number,
    log_index,
    hex(transaction_hash) AS tx_hash,
    symbol,
    hex(e.from) AS sender,
    hex(e.to) AS recipient,
    e.value / power(10, decimals) AS amount_usd
FROM transfers
JOIN coins ON address = contract
WHERE e.value / power(10, decimals) >= 100000
