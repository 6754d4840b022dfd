# service-variables-stop-node: a Kubernetes Service named gridsum-node stops the node

**Fixed.** The variables that Kubernetes sets for a Service, such as `GRIDSUM_NODE_PORT`, were taken for unknown settings. That stopped a node or a gateway at its start.

**How it showed.** By setting them by hand. No Kubernetes was run.

**Cause.** They begin with the Service's name, and so with the settings' prefix.

**Fix.** Names of their shapes are ignored, also for a Service such as `gridsum-node-1`. Any other unknown name is still refused, and so is `GRIDSUM_NODE_PORT=7100`.

**Test.** `the_variables_of_a_kubernetes_service_with_the_same_name_are_no_settings`.

**Cost.** None.
