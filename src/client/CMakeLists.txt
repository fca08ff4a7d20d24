quorate_layer(client quorate_net)
