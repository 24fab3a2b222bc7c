/* ERC-20 Transfer, cut by hand */
SELECT l.block_number
     , l.transaction_hash AS evt_tx_hash
     , l.log_index AS evt_index
     , l.address AS contract_address
     , to_address(l.topic1) AS "from"
     , to_address(l.topic2) AS "to"
     , to_uint256(l.data) AS "value"
  FROM logs l
 WHERE l.n_data_bytes = 32
   AND l.topic3 IS NULL
   AND l.topic2 IS NOT NULL
   AND l.topic0 = 0xddf252ad1be2c89b69c2b068fc378daa952ba7f163c4a11628f55a4df523b3ef
