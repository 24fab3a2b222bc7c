-- Each block's volume in USDT and in USDC.
WITH transfers AS (
    SELECT *, decode_event(
        'Transfer(address indexed from, address indexed to, uint256 value)',
        topic0, topic1, topic2, topic3, data
    ) AS e
    FROM logs
    WHERE address = 0xdac17f958d2ee523a2206206994597c13d831ec7
       OR address = 0xa0b86991c6218b36c1d19d4a2e9eb0ce3606eb48
)
SELECT
    block_number,
    address AS token,
    count(*) AS transfers,
    sum(uint256_to_decimal(e.value, 6)) AS volume,
    max(uint256_to_decimal(e.value, 6)) AS largest
FROM transfers
WHERE e IS NOT NULL
GROUP BY block_number, address
