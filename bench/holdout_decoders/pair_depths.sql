/* Uniswap V2 reserves, from the data alone */
SELECT block_number
     , log_index
     , hex(address) AS pair
     , uint256_to_text(decode_abi('uint112 a, uint112 b', data)['a']) AS reserve0
     , uint256_to_text(decode_abi('uint112 a, uint112 b', data)['b']) AS reserve1
  FROM logs
 WHERE topic0 = 0x1c411e9a96e071241c2f21f7726b17ae89e3cab4c78be50e062b03a9fffbbad1
   AND topic1 IS NULL
   AND n_data_bytes = 64
