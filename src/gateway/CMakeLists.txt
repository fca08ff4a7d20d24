quorate_layer(gateway quorate_overload quorate_commands quorate_net ORDER core forwarding clients gateway server)
