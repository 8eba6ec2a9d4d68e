# In a checkout: docker build --file deploy/Dockerfile --tag drumline .
FROM debian:12-slim AS build
RUN apt-get update && apt-get install --yes --no-install-recommends python3-venv python3-dev gcc libc6-dev
COPY pyproject.toml hatch_build.py requirements-dev.txt README.md LICENSE /source/
COPY src /source/src
COPY examples/nightly /source/examples/nightly
RUN python3 -m venv /opt/drumline \
    && /opt/drumline/bin/pip install --no-cache-dir --constraint /source/requirements-dev.txt "/source[delta]"

FROM debian:12-slim
RUN apt-get update \
    && apt-get install --yes --no-install-recommends python3 ca-certificates etcd-server \
    && rm -rf /var/lib/apt/lists/* \
    && useradd --uid 1000 --create-home drumline
COPY --from=build /opt/drumline /opt/drumline
COPY examples/recurring/night.py /app/
ENV PATH=/opt/drumline/bin:$PATH
USER 1000
WORKDIR /home/drumline
ENTRYPOINT ["drumline"]
