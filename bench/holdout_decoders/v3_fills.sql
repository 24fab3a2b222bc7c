/* Uniswap V3 swaps, as what went in and what came out */
SELECT block_number
     , transaction_hash
     , log_index
     , address AS pool
     , x.recipient AS trader
     , x.amount0 > 0 AS zero_for_one
     , greatest(int256_to_double(x.amount0), int256_to_double(x.amount1)) AS amount_in
     , abs(least(int256_to_double(x.amount0), int256_to_double(x.amount1))) AS amount_out
     , x.tick AS tick
  FROM (SELECT *, decode_event('Swap(address indexed sender, address indexed recipient, int256 amount0, int256 amount1, uint160 sqrtPriceX96, uint128 liquidity, int24 tick)', topic0, topic1, topic2, topic3, data) x
          FROM logs) AS raw
 WHERE x IS NOT NULL
   AND x.tick BETWEEN -887272 AND 887272
