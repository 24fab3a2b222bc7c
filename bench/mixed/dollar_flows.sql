-- Each wallet's net change in dollar coins, by block.
WITH moves AS (
    SELECT block_number, address AS token, e.from AS sender, e.to AS recipient,
           uint256_to_decimal(e.value, 6) AS dollars
    FROM (SELECT *, decode_event('Transfer(address indexed from, address indexed to, uint256 value)',
                                 topic0, topic1, topic2, topic3, data) AS e FROM logs)
    WHERE e IS NOT NULL
      AND address IN (0xdac17f958d2ee523a2206206994597c13d831ec7, 0xa0b86991c6218b36c1d19d4a2e9eb0ce3606eb48)
), flows AS (
    SELECT block_number, token, wallet, sum(dollars) AS net, count(*) AS moves
    FROM (SELECT block_number, token, recipient AS wallet, dollars FROM moves
          UNION ALL
          SELECT block_number, token, sender, -dollars FROM moves)
    GROUP BY block_number, token, wallet
)
SELECT f.*, to_timestamp(b.timestamp) AS block_time
FROM flows f JOIN blocks b ON b.block_number = f.block_number
