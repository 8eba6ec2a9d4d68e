# A mean by class weights was averaged by rows

`CrossEntropyLoss(weight=)` divides by the sum of its rows' weights, but `average_gradients` weighted each rank by its number of rows. A rank with few rare rows counted too much,
so the model changed with `workers`. The manual had promised one process's gradient for any mean. Only the loop knows the divisor, so it now passes that as `weight=`.
The sum of the weights was also raised to at least 1, which suited only whole rows.
