quorate_layer(resp quorate_base)
