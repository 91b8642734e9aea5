FROM eclipse-temurin:25-jdk AS build
COPY . /src
WORKDIR /src
RUN ./mvnw -B -q -Prelease -Dquick -Dmaven.test.skip -pl service -am package \
 && mkdir /opt/tidemark \
 && tar -xzf service/target/tidemark-*.tar.gz -C /opt/tidemark --strip-components=1

FROM eclipse-temurin:25-jre
COPY --from=build /opt/tidemark /opt/tidemark
ENV PATH=/opt/tidemark:$PATH TIDEMARK_JAVA_OPTS=-XX:MaxRAMPercentage=70
USER 10001
ENTRYPOINT ["tidemark"]
CMD ["node", "--config", "/etc/tidemark/tidemark.toml"]
