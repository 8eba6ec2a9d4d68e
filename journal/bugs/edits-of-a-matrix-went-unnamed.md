# A resume went on with other categorical features

A resume compared only the sums of a matrix's features, labels and weights. So it added trees to a model after a feature had become categorical, after a change of groups or
`base_margin`, and after a switch to another label column with the same sum. Those parts now have sums too, and a made matrix's include the names of its label and weight.
A run that 0.7.0 began has no note of the new ones, and is compared as before.
