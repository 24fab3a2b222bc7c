/* Unwrapped ether, from a hundredth up */
SELECT block_number
     , hex(transaction_hash) || ':' || CAST(log_index AS VARCHAR) AS id
     , hex(to_address(topic1)) AS account
     , uint256_to_decimal(data, 18) AS ether
  FROM logs
 WHERE event_status('Withdrawal(address indexed src, uint256 wad)', topic0, topic1, topic2, topic3, data) = 'ok'
   AND address = 0xc02aaa39b223fe8d0a0e5c4f27ead9083c756cc2
   AND to_uint256(data) >= 10000000000000000
