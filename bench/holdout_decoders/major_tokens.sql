/* The three largest tokens, in their own units */
SELECT block_number
     , log_index
     , hex(transaction_hash) AS tx
     , CASE WHEN address = 0xc02aaa39b223fe8d0a0e5c4f27ead9083c756cc2 THEN 'WETH'
            WHEN address = 0xdac17f958d2ee523a2206206994597c13d831ec7 THEN 'USDT'
            ELSE 'USDC'
       END AS symbol
     , hex(x.from) AS src
     , hex(x.to) AS dst
     , uint256_to_double(x.value) * CASE WHEN address = 0xc02aaa39b223fe8d0a0e5c4f27ead9083c756cc2 THEN 1e-18 ELSE 1e-6 END AS quantity
  FROM (SELECT *, decode_event('Transfer(address indexed from, address indexed to, uint256 value)', topic0, topic1, topic2, topic3, data) x
          FROM logs
         WHERE address IN (0xc02aaa39b223fe8d0a0e5c4f27ead9083c756cc2, 0xdac17f958d2ee523a2206206994597c13d831ec7, 0xa0b86991c6218b36c1d19d4a2e9eb0ce3606eb48)) AS raw
 WHERE NOT (x IS NULL)
