-- The calls of `transfer` on each token, by block.
SELECT block_number, action_to AS token, count(*) AS calls, count(DISTINCT e.to) AS recipients,
       sum(result_gas_used) AS gas, max(uint256_to_double(e.amount)) AS largest
FROM (SELECT *, decode_call('transfer(address to, uint256 amount)', action_input) AS e FROM traces)
WHERE e IS NOT NULL AND action_call_type = 'call' AND error IS NULL
GROUP BY block_number, action_to
