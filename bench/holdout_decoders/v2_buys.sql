/* Uniswap V2 buys that came through the two largest routers */
SELECT block_number
     , log_index
     , transaction_hash
     , address AS pair
     , x.sender AS router
     , x.to AS buyer
     , uint256_to_decimal(x.amount1_in, 18) AS ether_in
     , x.amount0_out AS tokens_out
  FROM (SELECT *, decode_event('Swap(address indexed sender, uint256 amount0In, uint256 amount1In, uint256 amount0Out, uint256 amount1Out, address indexed to)', topic0, topic1, topic2, topic3, data) x
          FROM logs) AS raw
 WHERE x.sender IN (0x7a250d5630b4cf539739df2c5dacb4c659f2488d, 0x3fc91a3afd70395cd496c647d5a6cc9d4b2b7fad)
   AND x.amount1_in <> 0
