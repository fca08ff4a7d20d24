quorate_layer(cli quorate_node quorate_tools)
