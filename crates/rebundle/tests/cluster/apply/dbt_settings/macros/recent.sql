{% macro recent() %}{% if is_incremental() %}where block_number >= 1000{% endif %}{% endmacro %}
