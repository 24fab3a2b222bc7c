-- Tokens sent to Uniswap's routers, found by their topics.
SELECT
    block_number,
    log_index,
    transaction_hash,
    address AS token,
    topic1 AS sender_topic,
    topic2 = 0x0000000000000000000000003fc91a3afd70395cd496c647d5a6cc9d4b2b7fad AS is_universal,
    uint256_to_text(decode_abi('uint256 amount', data)['amount']) AS amount
FROM logs
WHERE topic0 = 0xddf252ad1be2c89b69c2b068fc378daa952ba7f163c4a11628f55a4df523b3ef
  AND topic2 IN (
      0x0000000000000000000000007a250d5630b4cf539739df2c5dacb4c659f2488d,
      0x0000000000000000000000003fc91a3afd70395cd496c647d5a6cc9d4b2b7fad
  )
  AND topic3 IS NULL
  AND n_data_bytes = 32
