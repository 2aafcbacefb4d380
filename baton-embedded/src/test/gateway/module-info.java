module org.example {
  requires baton.embedded;
}
