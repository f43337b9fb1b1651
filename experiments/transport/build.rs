fn main() {
    tonic_prost_build::compile_fds(protox::compile(["bench.proto"], ["."]).unwrap()).unwrap();
}
