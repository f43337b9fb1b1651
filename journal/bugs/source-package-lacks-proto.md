# The Python client did not install from its source package

- State: fixed
- Harm: minor
- Found by: an independent tester of the operator's tools
- Test: `install_python_tools` in `.ci/run`

**How it showed.** `python -m build clients/python` failed.

**Cause.** The build read the .proto from outside the package.

**Fix.** The source package holds a copy, and CI installs the client by way of it.
